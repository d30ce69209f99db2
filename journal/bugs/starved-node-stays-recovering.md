# A starved node was still recovering 150 s after writes had resumed
State: not reproduced
Kind: broken promise
Found by: a model that [checked the promises under faults](../check-after-speed.md)

**How it showed.** Once, after 99 overlapping faults, while up to four clusters shared four cores. The build had the race detector, and was patched to give its store a fiftieth of its memory. Its stacks were lost.

**Tries.** Four nodes and three sealers of an unpatched `-race` build shared three cores of a busy host, with 32 shards, under 5,000 records and two importers. One node was killed for 12 s, and busy loops joined it at its start.
Each figure is one run's time until `ready` passed.

| Busy loops | With its disk, s | With an empty one, s |
|--:|--:|--:|
| 0 | 7 | 9 |
| 12 | 20 | 22 |
| 36 | 16 | 10 |

The loops also slowed the importers. Three `-race` runs of `chaos` on those cores had not ended after six minutes, and were stopped. The patched build and the overlapping faults were not tried again.

Later, one of four nodes with 16 to 18 full shards was killed and restarted under load, while a real-time loop took most of its core, and the load generator some of the rest.

| The loop took | Off for | Result |
|--:|--:|---|
| 32%, and each check was made five times | 60 s | It served all its replicas within 40 s |
| 75% | 15 s | It served 15 of 16 after 40 s, and all after 50 |
| 90% | 30 s | It had served nothing before the kill either. The planner gave all its replicas to the others, and no write was late afterwards |

So a starved node was slow or was replaced, and did not hang.

**Possible causes.** A repair that no quorum waits for gets a sixth of a core that others want. That run also damaged tables during splits, which could then leave [a shard recovering for good](replayed-split-never-mends.md).
