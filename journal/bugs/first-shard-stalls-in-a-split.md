# The first shard sealed nothing for 8 s when its split just missed a seal
State: fixed
Kind: hang
Found by: tracing why a client that never gives up had writes refused under overload

**How it showed.** Five nodes shared two cores, and `bench --load append --rate 50000` ran for 40 s with no limit on the wait for credit. In all four runs whose logs were read, the sealers
logged `primaries fail over` for one shard, always from the same node, and in two of them 67 and 332 writes ended as `refused` with `not_primary`. Commit 4e21f80 has the fault too, and
one run of it had the same failover. So it is no regression, although three earlier runs of that commit had refused nothing, against 316, 0 and 3,000 on 77f7127.

**Cause.** A replica tests its unsealed batches again whenever the shard's cut moves. One test is that a split is not at the shard's own lower bound, and it used the least key that parsing
notes. A primary does not parse its own batches, so that key was empty, as is the lower bound of the first shard. When a seal took the batch before the split and not the split, the primary
set the split aside, and closed another batch with the same number. Its backups held the split, and could not take that one. After 8 s the batches were too old to seal (R17), and a new generation
ended the stall. No answer was wrong, since a cut needs the same hash from two members.

The writes that the primary had held were then refused, with most of their 10 s of patience gone.

**Fix.** The test uses the batch's own split key. Two runs after it had no failover and refused nothing.

**Wrong guesses.** That the client's patience was at fault, and that the planner was moving primaries. A line for each shard at each notice showed the primary with one batch fewer than its backups.

**Cost.** None.

**Test.** `TestASplitOutlastsASealOfTheBatchBeforeIt`.
