# A seed of the simulation did not always replay exactly, once a cache of the read path was full
State: fixed
Kind: broken promise
Found by: the simulation's own test of replays

**How it showed.** Seed 79 took another course in one run of five.

**Cause.** A full cache gave up entries in the order of a Go map. What is cached decides which reads go to the disk or a sealer, and so their timing.

**Fix.** Each generation of a cache keeps its keys in the order of arrival, and the oldest goes first.

**Test.** `TestACacheGivesUpWhatCameFirstAndWasNotUsedSince`.

**Cost.** One more key in memory for each entry.
