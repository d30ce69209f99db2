# A restarted `watch --into` did not outwait the killed run's writes
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** A stalled load balancer held a killed run's write. While [the next run waited](killed-import-leaves-a-copy-wrong.md), one of the copy's sealers paused now and then. The old write then landed over a newer one.

**Cause.** The wait counted each seal as the median gap between roots, but interim seals do not age an id. Seals that are mostly late, or a first root from a node that lags, shortened it too.

**Fix.** A root says neither whether it is interim nor what the interval is, so no count by a client can be exact. `AwaitExpiry` now asks a primary, with writes whose condition nothing meets: first for the present epoch, and last until an id of that epoch is too old.
In between it still follows the roots, so that a primary which lies or has lost its table cannot cut the wait short. No gap counts for more than it took.

**Test.** `TestAwaitEarlierWritesOutlastsTheFurthestDeadline`.

**Cost.** A few more seals of waiting, and the shard of the last unfinished key must be up. The copy could not go on without that anyway.

The wait now goes by [the deadlines of signatures](../proven-writes.md), and sends no write of its own.
