# A bound on all new generations

## The problem

After a power cut under load, 3,000 real nodes began 22,000 and then 33,000 generations a minute among 8,192 shards. The [budget](../docs/failover.md) counted only living nodes that lose shards.
Three ways went around it: a new generation for the same primary, a primary that seems gone because its connection has timed out, and a shard with nothing sealed for 8 s.
Each generation sends the waiting writes back to their clients, and changes the map. The budget was also counted afresh for each decision, which is the square of the nodes in a storm.

## The model

The full simulation has eight shards at most. So `TestAStormBeginsFewGenerationsAndEndsWithItsCause` puts the real rule into a model with 8,192. Each machine has 30 nodes, a queue for its cores and one for its link, and the leading sealer has a queue too.
A node, a batch and a write cost what they were measured to on the 3,000. A takeover, a refusal, a complaint and a grant are estimates, and so is the delay at which a pulse counts as lost.
The machines are about half busy, and differ twofold in speed. After a power cut, something else takes 65 to 95% of each for three minutes, as the search of all nodes did.

| Bound | Nodes | Generations in the second and third minutes | 99% of the shards seal, after the overload ends |
|---|--:|--:|--:|
| None, as before | 3,000 | 16,590 and 15,219 | 12 s |
| | 30,000 | 21,413 and 21,685 | Not in four minutes, with 2,100 generations in each |
| A fixed rate | 3,000 | 2,048 and 2,048 | 88 s |
| | 30,000 | 2,101 and 2,054 | 117 s |
| **Trials** | 3,000 | 6,627 and 4,860 | 30 s |
| | 30,000 | 4,077 and 5,134 | 31 s |

The first minute has 8,192 more for the power cut, and as many for each shard's own.

## The options

- **A fixed rate** bounds the storm best, and then keeps thousands of shards waiting for a generation that would work.
- **Trials** have the same rate while generations seal nothing, since a place is then held for 32 s. One that seals a cut frees its place at once, so the line is gone soon after the overload. We chose this.
- **A longer pause for each shard** was not built. It bounds nothing for the registry as a whole, and the last shard waits for the longest pause.

The price shows among 3,000 nodes: where the unbounded rule would have recovered by itself, the line takes longer. No figure here is from real machines.

A dead primary has no right of way, because overload makes living ones look dead. It needs none unless its shard has already had a generation in the last four minutes, and the places are taken too.

## What is not bounded

A restarted primary's shards get their generations at once, since that is one for each start. A new leading sealer has forgotten the counts, so each election allows one more for each shard.
Hand-backs take no place. They have a limit for each seal and a gap that doubles, and wait while half the places are taken.
