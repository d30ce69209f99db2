# When a node's clock jumps forward, as when a slow one is set right, it refuses valid credentials as `forbidden` until the next root
State: open
Kind: broken promise
Found by: an independent tester of the sealers and clocks

**How it showed.** One node's clock was two years slow, and all writes sealed. Then it was set right. Until the next root, `put` with a new credential exited with 4 on that node's shards:
`refused: forbidden: remote error: tls: bad certificate`. Clients take that as final. Any step that is longer than the credential has left will do, so two days did for one that lasts a day.
[The manual](../../docs/faults.md#clocks) says that a node's wrong clock refuses none. Nothing is lost, and the next root ends it.

**Cause.** `Service.RegistryTime` (`node/reads/service.go`) adds what the time of day has moved since the newest root came, so as to [count a suspension](wrong-clock-refuses-good-credentials.md).
A step counts too, even one to the true time.

**A design, not built.** Count by a clock that runs through a suspension and takes no steps, such as `CLOCK_BOOTTIME`. Or count by the monotonic clock: the primary checks the roots' time anyway.

**Test.** The tester's script, among the known issues. It shifts the time of one process, and not the machine's. In the control the step is an hour.
