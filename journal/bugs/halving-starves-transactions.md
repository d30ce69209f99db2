# With very slow sealers, halved epochs starved transactions
State: fixed
Kind: broken promise
Found by: a model that tested [halved epochs](../halved-epochs.md)
Test: `TestT10SlowDisksStarveNoTransactions`, `TestT10ALateNoticeOfTheOffbeatLosesNoRound`

**How it showed.** With every sealer's fsync 650 ms slower, a backlog beside plain writes got 13 transactions a second sealed, against 450 before epochs were halved.

**Cause.** A round can begin only with the notice of the seal before, so half an epoch was too short for one, and nothing checked that.
The second round was also lost whole if its notice came after it was due to begin. The leader took that for lateness, and called less in the first.

**Fix.** A node times its notices. If they leave half an epoch less than its shortest round, it says that it needs whole epochs, and so does not count toward halving.
That covers slow keepers and long links too. A late notice of the first half now starts the second round again. [Slow disks and rounds](../slow-rounds.md) has the options and the sweep.

**Cost.** With notices later than about a quarter of an epoch, a backlog is worked off at one round in each epoch, as before halving.
