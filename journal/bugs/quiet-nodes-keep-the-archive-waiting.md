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

A shard that falls silent within that beat [still freezes the backup](silent-shard-freezes-the-backup.md), which is a bug of its own.
