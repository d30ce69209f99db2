# Who had a key at an old epoch, while no sealer can say

**The problem.** A read of an earlier epoch goes to the key's present holders. If the key has split off and moved since, they lack that epoch, and ask a sealer who has it.
With every sealer down they guessed, and a refusal names only 12 nodes, so [a guess could miss](bugs/twelve-referrals-hide-a-holder.md). A search of all nodes mended that, and
[kept 3,000 nodes from ever recovering from a power cut](bugs/one-read-asks-every-node.md).

| Option | Result |
|---|---|
| Search all nodes | 36,000 to 40,000 dials a second among 3,000 nodes, against about 20. No recovery in 208 s |
| Only delete the search | The same cut was over in about a minute, but a guess can miss again |
| Bound the search, or slow it | Not built. Any bound brings the miss back, and every node still starts one when roots are late |
| Put each shard's first epoch in the map | Not built. All nodes together fetch ten maps a second, so at 30,000 nodes a map is up to 50 minutes old, and the window has five |
| Keep a list of parents in each shard's record | Not built. Each move of a parent would have to change all its heirs' records |
| **Derive it for each notice** | Chosen |

**The design.** A shard keeps its start for life, and the ledger has the epochs in which each was split off and absorbed. So at any epoch a key was in the last shard that lived then and starts at or below it.
`sealer/lineage` sweeps the shards in key order once an epoch, and only while some provable epoch precedes a split or a merge. A notice lists, for each of the node's shards, the others that had its keys, with their
members and those who have left them. The list is signed with the notice, so a node that restarts without sealers gets it from its peers.

**Cost.** No request at all. A former shard takes about 15 bytes of a notice, until its epochs have left the window or their pin has ended. The list has numbers and no addresses, which would take about 120 bytes for each node, and are in the map on each node's disk.

**A wrong guess.** The list was first a field of each shard in a notice. But shards also travel to archives and lie in files, where it has no meaning, and the test that every field survives encoding said so.

**What is left.** Before format 6 a split's epoch was stored only where shards could merge. For a pin from before such a split, a node still guesses by the shards' numbers.
And if a key's present holders are all down beside all the sealers, nobody names the former ones.
