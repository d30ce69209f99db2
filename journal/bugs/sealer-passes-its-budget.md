# Sealers outgrew a small budget, and service collapsed with no fault
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** With 8,192 shards, sealers that were given 256 MiB reached 477 to 819, and nearly all writes were late.

**Cause.** The cache of past epochs took 256 MiB whatever the budget, so the collector never rested.

**Fix.** The cache gets half of what the shards leave of the budget. A sealer refuses to start with less than 20 KiB of live memory for each shard in its log, and names the budget that it needs.

On an idle machine of 32 cores, 70 s of the tester's load ran on bcc03b26 and 4d2a5368 in turns:

| | bcc03b26 | 4d2a5368 |
|---|---|---|
| Most resident, MiB of 256 | 390, 398, 387 | 240, 237, 240 |
| Writes late or failed in the last 20 s, % | 20, 17, 18 | 0, 3, 1 |

On a heavily overloaded machine the budget held too, but nearly all writes were late. Its queues were [a second cause](sealer-backlog-passes-memory.md). No test covers the refusal.

**Test.** `TestPastEpochsKeepToTheBudget`.

**Cost.** A small sealer reads past epochs from its disk more often.
