# After the sealers' clocks are set back during an outage, nodes refuse a valid credential for five epochs more
State: fixed
Kind: broken promise
Found by: an independent tester of the registry's time

**How it showed.** The sealers' clocks were 30 s fast, and were set right while two of three were down for 35 s. For the first five epochs after that, every node gave a `root_age_seconds` of 30,
and refused as `forbidden` a credential that had 19 s left at the first of them. `docs/faults.md` says that credentials expire by the roots' time.
It takes a credential with less life left than the step, and a step that is shorter than the outage. At the default interval it ends before an alert would fire.

**Cause.** `Publish` (`node/reads/publish.go`) drops its earlier estimates only if a root is dated before the last. After an outage that is longer than the step none is, so the highest estimate stays for two periods.
It is a cost of the fix for [late notices](late-notice-admits-expired-credential.md).

**Fix.** [Every notice now bounds the time on both sides](late-notice-after-roots-step-back.md), so the first root after the outage sets a node's clock back.

**Test.** `TestRegistryTimeFollowsNoticesButNotTheirDelays`. With the tester's script, 8 of 8 writes were forbidden before the fix, and none after it.
