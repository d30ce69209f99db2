# With very slow sealers, halved epochs starve transactions
State: open
Kind: broken promise
Found by: a model that tested [halved epochs](../halved-epochs.md)
Test: `TestHalvingEndsIfItsRoundsTakeNothing`

**How it shows.** With every sealer's fsync 650 ms slower, a backlog beside plain writes got 13 transactions a second sealed, against 450 before epochs were halved. It did not show in one run at 450 ms.

**Cause.** Half an epoch is then too short for a round, and the leader never checks that halving helps.

**What a fix needs.** The leader should halve only while its own seals leave time for a round. That has not been tried.
Halving stays meanwhile, since [the bug that it ends](transactions-collapse-at-full-size.md) needed only a restart or a burst.
