# On shared cores, transactions make over 1% of reads late
State: fixed
Kind: broken promise
Found by: the recovery benchmark

**How it shows.** Ten nodes, three sealers and a mixed load shared six cores. At 2,275 keys a second, up to 1.1% of a stream's reads took over 25 ms, which failed
[one cell of the benchmark](../recovery-benchmark.md#results). At 5,600 it was up to 3.6%. It needs no fault: 1.5% of some kind of request were late at 5,077 without one.

**Cause.** It was not traced. All nodes compute their offers at the same moment, and then their commit batches, so reads probably wait for a core.

**What was done.** With [one scheduler](../scheduler.md#what-each-part-gains), 1.1 to 1.7% of the reads were late at 7,000 keys a second, against 1.4 to 2.4%. That is still over the limit.

**It has gone.** On the same ten nodes and six cores, at most 0.17% of any kind of request were late from 2,600 to 9,915 keys a second, and the mixed load had at most 0.04% up to 7,932. All ten of their cells
in [the benchmark](../recovery-benchmark.md#after-the-redesigns) passed, at over twice the rate that had failed. We did not bisect it, so we cannot say which change ended it, and it has no test but `scripts/recovery.sh`.

**Measured again.** Ten nodes and three sealers shared six cores, with 4,000, 7,000 and 10,000 keys a second and a read for every four (`NODES=10 READS=0.25 scripts/kinds.sh txn4`). In two runs the reads' p99 was 4 to 14 ms at every rate.
In a third the host took about half of the machine's time, and it was 72 to 220 ms. No test can assert a time, so `scripts/recovery.sh`, which fails on late reads, remains the guard.
