# When one sealer's clock jumps forward just before a root, its nodes refuse valid credentials as `forbidden` until the next
State: open
Kind: broken promise
Found by: an independent tester of the registry's time

**How it showed.** The clock of one sealer of three was two years slow, and was set right 60 ms before a root. The node that got its notices then gave a `root_age_seconds` of 63,072,000.
`put` with a new credential failed on that node's shards with `refused: forbidden: remote error: tls: bad certificate`, which clients take as final. That showed in 4 runs of 4.
[The manual](../../docs/faults.md#clocks) says that credentials expire by the roots' time, which no minority of clocks can change. Nothing is lost.

**Cause.** `notify` (`sealer/notice.go`) gives a root's age as the sealer's time of day, less the root's, less `clockError`. `checkIn` (`sealer/clock.go`) measures that error every 220 ms,
and not at all while most sealers are down. So any step since then goes into the age, and from there into the node's `RegistryTime`.
A step back during an outage makes an old root look new, and [admits an expired credential](late-notice-admits-expired-credential.md).

**A design, not built.** Count on from the last agreed time by the sealer's uptime.

**Test.** The tester's script, among the known issues. It shifts the time of one process, and not the machine's. In the control the step is an hour.
