# Sealers outgrew a small budget, and service collapsed with no fault
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** With 8,192 shards, sealers that were given 256 MiB reached 477 to 819, and nearly all writes were late.

**Cause.** The cache of past epochs took 256 MiB whatever the budget, so the collector never rested.

**Fix.** The cache gets half of what the shards leave of the budget. A sealer refuses to start with less than 16 KiB of live memory for each shard in its log, and names the budget that it needs.

**Test.** `TestPastEpochsKeepToTheBudget`.

**Cost.** A small sealer reads past epochs from its disk more often.
