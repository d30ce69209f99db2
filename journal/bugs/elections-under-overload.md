# Under overload the sealers held 17 elections in 21 s, and every primary failed over
State: not reproduced
Kind: broken promise
Found by: two benchmarks, on [128 cores](../flow-control.md) and on [15 one-core machines](../failover.md). Their cures had run only in the simulation

**What was tried.** The two overloads of [the search for gaps between roots](roots-stop-for-seconds.md), on real processes: 16 nodes and five sealers on four cores, offered 150,000 writes a second for 60 s,
and 40 nodes on six cores, offered 60,000 writes and 8,000 reads for 40 s. Each ran three times on 4e21f80 and on 77f7127.

One sealer led throughout each of the twelve runs. The first shape sealed 32,800 to 37,900 writes a second on the older commit, and 31,700 to 35,100 on the newer. In the second, whose client never gives up,
one write was refused in six runs. Failovers were not counted there. Five nodes on two full cores had none, once [a stall of the first shard](first-shard-stalls-in-a-split.md) was fixed.

The first sighting had 8,192 shards and 640,000 writes a second, and so far more attestations than these 512 shards make. That rate has not been tried.

Three sealers of 8,192 shards were later put on one core with four busy loops, for 45 s, while their nodes were overloaded. One led throughout. So did one of five sealers through three minutes of overload on 24 dense nodes.
The full size did have five elections in 25 s under transactions, whose work blocked the leader's loop. [The longest such block](../choice-in-a-job.md) has gone from 0.5 s to 0.16 s, where followers campaign after 0.6 s.

**Test.** `TestSealersGrowPatientWithBusyLeaders` covers the cure for the elections, in the simulation.

In [the production shape](../production-runs.md#the-full-size), a leader that was [late with transactions](leader-sheds-transactions.md) lost its seat with no fault, and so did the next, 3 s later. Roots were 2.7 s apart then. That is no storm, but may be its beginning.
