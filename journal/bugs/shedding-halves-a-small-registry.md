# An idle leader shed half of what three nodes could take
State: fixed
Kind: broken promise
Found by: a developer (a model), with `scripts/kinds.sh txn4`
Test: `TestT11ALeaderOfTwoCoresTakesTenThousandTransactionsAnEpoch`, `TestT11NodesWithLikeLoadsShedTheSameTransactions`, `TestAShedTransactionHoldsUpNoOther`

**How it showed.** Three nodes and three sealers of one core were offered 10,000 keys a second. 17d23150 sealed all in two runs, and d1e90294 sealed 5,600 and 5,700. No release had it.

**Cause.** 17d23150 never shed on three nodes, which was [a bug](shedding-is-unfair.md). Its fix made the limit of 10,240 parts hold there too, and that limit was for a leader with 8,192 shards.
The shedding then cost more than it had to. The nodes' shares differed by chance, and the Go client sent nothing new while refused parts filled its lanes.

**Fix.** The limit is six times as high, nodes with like loads get one share, and the client sends a shed transaction last. The same load was then all sealed. See [the measurements](../shedding.md#under-real-overload).

**Cost.** Liars among the full nodes can move an honest full node's share by a factor of 1.5. Shedding takes up to nine seals to end.

**A doubt.** Past the nodes' peak, at 15,000 keys a second, 17d23150 sealed 11,300, 12,000 and 11,900 in three turns, and the program with this fix 8,000, 11,800 and 8,300. At 10,000 both sealed all in each turn.
In a fourth run, which sealed 9,000, the leader shed nothing. Three of twelve epochs took almost no transaction, and the nodes' rooms were then cut, as they are after late rounds. Why that costs more than in 17d23150 was not found.
