# The guide's registry left `latest` at an old version
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** A publish of 1.0.1 overlapped a yank of 2.0.0. Both succeeded, and `latest` was 1.0.0.

**Cause.** The yank read a range, which no check covers, and did not check that the name was open. A takedown ignored the records that its delete had kept.

**Fix.** Publishes and yanks go through one function. It reads at one epoch, and checks and writes a key that all of a package's writers share. A takedown deletes until nothing is kept.

**Test.** `TestRegistryGuideIsRightBesideASecondWriter`.

**Cost.** The guide's packages have one more key, and take one change in an epoch.
