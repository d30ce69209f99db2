# Both backups once took an honest primary for a censor
State: not reproduced
Kind: broken promise
Found by: the second run of the full size

**It is not fixed.** It happened once, under load during [the faults](../full-size.md#the-second-faults). An independent tester's 3,847 [appeals](../appeals.md), in overload too, did not repeat it.
It costs one failover, and the node is handed no shard back for an hour.

The cause was not traced. By reading, a primary that is still recovering a shard refuses an appeal, and its backups count that time against it.
