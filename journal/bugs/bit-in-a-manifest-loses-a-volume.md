# One flipped bit in a manifest cost an only archive the whole volume
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestASoleArchiveOutlivesAFlippedBitInAManifest`, `TestADamagedVolumeIsNotExtended`

**How it showed.** An only archive was stopped, and a bit of its volume's `MANIFEST` was flipped. It reported the damage, and proved none of the volume's epochs again, though all their tables were sound.

**Cause.** Pebble stops at a manifest's first bad chunk, and so forgets the tables that the later ones name.

**Fix.** A damaged volume is read with one flipped bit undone in each chunk, which the chunk's checksum locates. The archive then copies the volume from itself. No file is changed.
The first version lost the volume for good in about one run of 50: the follower's checks passed on the mended manifest, and it then opened the real one for writing, which deletes the forgotten tables. No damaged volume is opened for writing now.

That repair has since given way to [a manifest that is made from the tables](lost-table-costs-a-whole-volume.md), which covers any damage to it.

**Cost.** None for a sound volume.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
