# Behind a front, `--at` refused a time that had just passed
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** About 8 of 20 reads with `--at 0s` failed with "the epoch is not sealed yet".

**Cause.** `RootAt` waited for one root after the latest, and a cached latest is an epoch old.

**Fix.** It asks for later roots for three seconds.

**Test.** `TestRootAtGoesPastSeveralOldRoots`.

**Cost.** A time in the future is refused an epoch or two later.
