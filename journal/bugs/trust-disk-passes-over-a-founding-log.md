# With `--trust-disk`, sealers back from first folders do not wait for the last whole log
State: fixed
Kind: hang
Found by: an independent tester of the core
Test: `TestFirstFoldersWaitForTheLastLog`, `TestEmptiedSealersWaitForTheLongestLog`, `TestAFirstStartOutlastsEmptiedLogsAndAnEarlyStop`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Four sealers of five were sent their first folders and started with `--trust-disk`, which promises a vote only once all have answered.
They elected each other before the fifth was up, and never took its log.

**Cause.** The flag acted only on a learner. A sealer with a founding log was none unless a peer recalled it, and `admit` ended that state once a quorum showed no later log.

**Fix.** With the flag, a log that ends at the founding entry makes a learner, and only a leader's entry ends that state. [Without the flag](founding-logs-outvote-the-last-log.md) the bug is open.

**Test.** `TestTrustedFoundingLogsWaitForTheLastLog` fails without the fix. `TestAFirstStartTakesTrustDisk` guards its limit.

**Cost.** A first start with `--trust-disk` waits for every sealer that is not named with `--lost`.
