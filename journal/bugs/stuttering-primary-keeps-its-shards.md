# A primary that ran only now and then kept its shards while the budget of failovers was spent
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried the new rule for failovers
Test: `TestAStutteringPrimaryLosesItsShards` and `TestNodesThatStutterTogetherDoNotPassShardsAround`, in the simulation

**How it showed.** Two of six nodes paused once for 3 s, which spent the budget. A third then ran for 20 to 50 ms in every 3 s, as one that swaps might.
The slowest put took 28.5, 20.8, 16.9 and 29.2 s in four runs, against 4.4 and 9.1 s with bcc03b26. [The rule](../succession.md) brought this bug.

**Cause.** The sealers heard the node within every 6 s, so it was not gone, and the budget refused. Each stall also taught its backups to be
more patient, until they did not complain for 13 s on end. The first guess, that lapses in the complaints restarted a timer, was only half of it.

**Fix.** A node adds up its own pauses. Once it has run for under a fifth of 6 s, it says so in its pulses and reports, and counts as gone.
[The options](../succession.md#a-node-that-runs-now-and-then) are in the rule's entry. The tester's script now gave 7.8 s, in one run.

**Cost.** One more byte in a pulse of format 5. Overloaded nodes stutter too, so two of the three simulated storms move more shards before they end: 56 and 45, where they moved 36 and 24.
