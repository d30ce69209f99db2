# In format 4, `--at` refused a client whose clock was over 10 s off, after an outage
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAnOutageNeedsNoNewRootAndNoRightClock`

**How it showed.** After an outage of 50 s, with everything up again, a client whose clock was 12 s ahead had recent times refused as doubtful. bcc03b26 answers those.

**Cause.** Without the sealers' list, any gap might be a jump of the clocks, so a new root had to show that the log was current. It counted as new only if it was dated within 10 s of the client's clock.

**What was tried.** Any root after the newest that the nodes had named was taken as new. That ended this bug, but [gave wrong answers](at-wrong-behind-two-cut-off-nodes.md), so it was undone.

**Fix.** [The statement](../statements.md) lists a jump, and so tells it from an outage. A new root is asked for only after a jump ahead that nothing has undone. With right clocks on the sealers, the search does not compare a date with the client's clock.
