# In format 4, `--at` refused a client whose clock was 12 s off after any outage
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestANewRootShowsThatAGapWasAnOutage`

**How it showed.** After an outage of 50 s, with everything up again, recent times were refused as doubtful. No release has this bug.

**Cause.** [A new root shows that the log is current](../searching-by-time.md), but it also had to be dated within 10 s of the client's clock.

**Fix.** A root that follows the newest that any node had is enough, as the sealers' list is in format 5.

**Cost.** While the sealers' clocks are still ahead, a time that they claim gets [their misdated root](at-misses-the-root-after-clocks-step-back.md), as it does in format 5.
