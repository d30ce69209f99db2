# When one sealer's clock jumps forward just before a root, its nodes refuse valid credentials as `forbidden` until the next
State: fixed
Kind: broken promise
Found by: an independent tester of the registry's time

**How it showed.** The clock of one sealer of three was two years slow, and was set right 60 ms before a root. The node that got its notices then gave a `root_age_seconds` of 63,072,000.
`put` with a new credential failed on that node's shards with `refused: forbidden: remote error: tls: bad certificate`, which clients take as final. That showed in 4 runs of 4.
[The manual](../../docs/faults.md#clocks) says that credentials expire by the roots' time, which no minority of clocks can change. Nothing is lost.

**Cause.** `notify` (`sealer/notice.go`) gives a root's age as the sealer's time of day, less the root's, less `clockError`. `checkIn` (`sealer/clock.go`) measures that error every 220 ms,
and not at all while most sealers are down. So any step since then goes into the age, and from there into the node's `RegistryTime`.
A step back during an outage makes an old root look new, and [admits an expired credential](late-notice-admits-expired-credential.md).

**Fix.** `estimateTime` (`sealer/clock.go`) counts on from the last agreed time by the machine's uptime. That alone gave an age of a day just after all clocks were set back by a day,
so the estimate is also never later than most clocks say. A sealer that has known no agreed time since its start takes the candidate for the median that is nearest to its own clock.

**Not done.** If such a sealer has no readings from a majority either, it goes by its own clock, as before.

**Test.** `TestNoStepOfAClockChangesTheAgeInNotices`. The tester's script, which shifts the time of one process, showed the bug before the fix, and passes after it, as does its control.

**Cost.** A reading of the uptime for each check-in and each batch of notices.
