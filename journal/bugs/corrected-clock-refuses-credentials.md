# When a node's clock jumps forward, as when a slow one is set right, it refuses valid credentials as `forbidden` until the next root
State: fixed
Kind: broken promise
Found by: an independent tester of the sealers and clocks

**How it showed.** One node's clock was two years slow, and all writes sealed. Then it was set right. Until the next root, `put` with a new credential exited with 4 on that node's shards:
`refused: forbidden: remote error: tls: bad certificate`. Clients take that as final. Any step that is longer than the credential has left will do, so two days did for one that lasts a day.
[The manual](../../docs/faults.md#clocks) says that a node's wrong clock refuses none. Nothing is lost, and the next root ends it.

**Cause.** `Service.RegistryTime` (`node/reads/service.go`) adds what the time of day has moved since the newest root came, so as to [count a suspension](wrong-clock-refuses-good-credentials.md).
A step counts too, even one to the true time.

**Fix.** It counts by the machine's uptime, which goes on through a suspension and takes no steps: `CLOCK_BOOTTIME` on Linux, and `CLOCK_MONOTONIC` on macOS.
The root's age in `/v1/status` and `/metrics` had a count of its own, by Go's monotonic clock, which misses a suspension. Both now ask `RegistryTime`.

**Test.** `TestACredentialOutlastsAStepOfTheClockButNoSuspension`. The tester's script, which shifts the time of one process, showed the bug before the fix, and passed all five attempts after.
No real machine was suspended, and the program for macOS was only built.

**Cost.** A system call for each handshake on the write port, and for each request to write or message of a stream: 365 ns, where the time of day took 61 ns. Other callers of `Newest`, such as reads, now read one clock less.
