# One broken reply lets a recovery declare a live registry lost
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAFailedReadHidesNoLiveCluster`

**How it showed.** The seeds were out of reach, and one read of the charter broke off in the second look at the bucket. `init --from` took epoch 134 while the backup had grown to 202, and declared 75 acknowledged writes lost.

**Cause.** Growth was judged by a sum of epochs. A charter that could not be read was left out of it, so the sum fell, and only a rise was refused.

**Fix.** The sum is gone. The bucket is still only if two surveys, neither with a failed request, agree in their newest records, the ends of their runs, their roots and their charter.
