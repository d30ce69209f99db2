# A node that has not heard of a new pin counts as a copy of it
State: fixed
Kind: broken promise
Found by: the authors, by reading

**How it showed.** In a unit test, three holders of four had skipped an epoch, which was then pinned. The status said that the pin lacked no copy until they reported again, which may take three epochs. `ready` and `remove` go by that count.

**Cause.** A report names the pins that its node lacks, so one from before a pin names none. Only the confirmation of `pin` allowed for that.

**Fix.** Each sealer notes from which epoch on the notices list a pin (`NotePins` in `sealer/health/history.go`). An earlier report counts as a copy only if it shows that epoch in its window.

**Test.** `TestAReportFromBeforeAPinIsNoCopyOfIt`, which fails without the fix.

**Cost.** After a pin, `ready` and `remove` may wait for the nodes' next reports. No format changed. The time was not measured.
