# One silent shard freezes the whole backup, so a recovery loses the other shards' later writes
State: open
Kind: lost data
Found by: a reader of the manual (a model), and then shown on real processes
Test: `TestKnownASilentShardCostsARecoveryOnlyItsOwnWrites`

**How it shows.** Eight nodes had twelve shards. The archive was paused, one write was sealed in epoch 12, and its shard's three nodes were killed. The archive went on, and another shard acknowledged 101 writes, up to epoch 113.
Five seconds later `verify-export` still gave epoch 11 as the base, so a recovery would have lost them all. When the archive had that one write before the kill, the backup went on to the latest epoch.

**Cause.** A recovery takes only an epoch of which the backup has every shard, since only that has a signed root. [An earlier fix](quiet-nodes-keep-the-archive-waiting.md) cut the moment in which a shard can fall silent unnoticed to under a beat, for an archive that keeps up. For one that is behind, it is as long as the lag.

**Why it is open, and no limit.** The silent shard's last writes are in no backup, and nothing can recover those. But the other shards' are there, each under a commitment that a signed root covers.
A recovery could take each shard at its newest epoch, and have the recovery keys sign that mixture. It would have to find or report the transactions that joined the silent shard in the epochs which it lacks, and objects do not say which writes belong together.
A hand-over also names one base, by which every client tells lost epochs from kept ones. So this needs a new format for both, and was not built.
