# Past the peak, reads starve the batches, and the sealed rate stays down
State: fixed
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestThreeTimesThePeakWithItsReadsSealsNearlyThePeak`, `TestARequestThatWaitsCostsAPressedProcessMore`

**How it showed.** Three times the registry load took the sealed rate from about 12,000 a second to under 3,000 on two cores, and from 28,000 to 1,400 on 24 machines. It stayed there after the load had dropped.

**Cause.** The gate gave reads 60% of all that the process used, and saw only about two thirds of what they cost. So it held none back, and the batches got what was left: 7 to 9%.
Flow control then fitted the window to that speed. The jobs rested between their small batches, and each rest wiped out their lag, so they did not even seem to be behind.

**Fix.** While senders fill the window, or batches wait, the reads' share is one of what they and the jobs use. A rest of the jobs then makes up for no more than its length.
[The journal](../overload-with-reads.md) has the runs.

**Cost.** A node that is offered too many writes and too many reads serves fewer of those reads than it did.
