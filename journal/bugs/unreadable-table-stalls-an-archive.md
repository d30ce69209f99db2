# An archive stores nothing more after a table of its index becomes unreadable
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestAWriterGivesUpWhenCompactionsCannotReadItsTables`

**How it shows.** Reads of one table of the index give `EIO`, as from a bad sector, while 700 records of 3 kB are overwritten each second. The archive only logs a `background error`. About 100 s later it stores no more epochs, and its backup stands still. `archives` names no damage. With d1e90294 the same script ends with a damaged volume, which is copied.

**Cause.** Pebble reports a bad checksum to the volume, but not a read that fails. A compaction that meets one is tried again for ever, and each write waits once level 0 has 32 runs. The follower used to find such a table by its own reads. Since it [checks pages from their heads](../cheap-archive.md), only compactions read old rows. The hourly scrub cannot help, since the follower looks for damage between epochs, and is stuck within one.

**Fix.** A table tells its volume of each read that the system refuses, whoever made it. A writer adds no rows to such a volume, so an epoch of any size ends before Pebble would make it wait. The follower then begins another volume, as after any failed read. In the same script it did so at the first failure, and kept up.

**A doubt.** A write that is already waiting for compactions when the first of them fails still waits for ever. That needs a full level 0, as a large preload on a slow disk might make. It was read, and not run.
