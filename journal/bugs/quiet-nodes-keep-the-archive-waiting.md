# Quiet nodes kept sealed writes from the archive for up to 8 s
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestAnIdleArchiveHasEachWriteWithinABeat`

**How it showed.** A shard's three disks were emptied 3 s after a write was confirmed. The idle archive lacked that write, so the shard stayed down.
Two small writes a second to a shard whose members all took the same beat also kept the archive in arrears for good, and so kept a purge from deleting anything.

**Cause.** A [light node](../quiet-nodes.md) stored its sealed cuts once in four beats, and an archive is given only what is stored.

**Fix.** No node waits so while the registry has archives.

**Cost.** In such a registry, a lightly written node commits up to four times as often. Having the archive's request hasten the commit would spare nothing, since it asks for every cut.

**What is left.** A backup is whole only up to an epoch of which it has every shard. If all three nodes of a shard fall silent between a seal and the archive's request, the backup stays at the epoch before.
A recovery then loses the other shards' later writes, though the bucket has them. That moment is now under a beat for an archive that keeps up, and a shard that did not change delays nothing.
It cannot be closed: only a whole epoch has a signed root, and a mixture of epochs may tear a transaction.
