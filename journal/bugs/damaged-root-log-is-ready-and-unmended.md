# A sealer whose root log was damaged was ready, and mended it only if somebody read it there
State: fixed
Kind: broken promise
Found by: an independent tester of suspected losses

**How it showed.** One sector of one sealer's headers was zeroed. It was ready at once, and 20 s later still lacked those roots, which both others had.

**Cause.** A start believed the stored mark of how far the log was whole, and nothing scrubbed it.

**Fix.** Each start [checks all of it](ready-before-the-root-log-is-back.md). A scrub then reads 1,024 epochs and one shard table a second, past the system's
cache on Linux, so a year's log takes under five hours. A bad sector that cannot be overwritten leaves the sealer voting and not ready.

**Test.** `TestDamagedArchiveIsMendedUnasked`, `TestScrubReachesOldBlocks`. On the real programs the sealer now serves all old roots alone.

**Cost.** Up to 330 kB and one table read each second.
