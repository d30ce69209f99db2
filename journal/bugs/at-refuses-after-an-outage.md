# In format 4, `--at` refuses a client whose clock is over 10 s off, after an outage
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestARootThatIsNotDatedAboutNowShowsNoCurrentLog`, which is marked as showing it

**How it shows.** After an outage of 50 s, with everything up again, a client whose clock was 12 s ahead had recent times refused as doubtful. bcc03b26 answers those.

**Cause.** Without the sealers' list, [a new root must show that the log is current](../searching-by-time.md). It counts as new only if it is dated within 10 s of the client's clock.

**What was tried.** Any root after the newest that the nodes had named was taken as new. That ended this bug, but [gave wrong answers](at-wrong-behind-two-cut-off-nodes.md), so it was undone.
