# A primary that runs only now and then keeps its shards while the budget of failovers is spent
State: open
Kind: broken promise
Found by: a tester (a model) who tried the new rule for failovers
Test: `TestAStutteringPrimaryLosesItsShards`, in the simulation

**How it shows.** Two of six nodes pause once for 3 s, which spends the budget. A third then runs for 20 to 50 ms in every 3 s, as one that swaps might.
The slowest put took 28.5, 20.8, 16.9 and 29.2 s in four runs, and none failed. It took 9.1 s without the first pause, and 4.4 and 9.1 s with bcc03b26.
In the simulation it takes 33 s, against 5 s within the budget. [The rule](../succession.md) brought this bug, and applies only in format 5.

**Cause.** The sealers hear the node within every 6 s, so it is not gone, and the budget refuses. The way out is 8 s with nothing sealed. But the backups stop
complaining each time it wakes, and `hearComplaint` starts those 8 s again whenever fewer than two complaints stand. This is from reading the code.

**What would end it.** The time could run from the first complaints at a cut, across their lapses. An idle shard keeps its cut too, so the sealer must
then tell a lapse from a recovery, or two unrelated stalls would move idle shards outside the budget.
