# A misplaced block inside a WAL segment keeps a node from starting, or is replayed as its own
State: fixed
Kind: broken promise
Found by: an independent tester of the fixes for damaged files

**How it showed.** The second block of a stopped node's WAL was overwritten with the first block of a store file, of `root.0` or of a file in `past`. Every start then failed with
`a record is in another format; run the release that wrote it`. With noise in that block the node caught up, as [the manual](../../docs/faults.md) says of a damaged disk.
With a block of an older registry's WAL, such as a reused disk holds, the node started, logged nothing, and was not ready in the 25 s that it was watched. It takes such a block's root for its newest, and ignores every notice of an earlier epoch.
Two flipped bits in a segment's version byte stopped a node too.

**Cause.** Appends start at block boundaries, so the replay finds the block's intact frame in the place of a record. A checksum shows that somebody wrote the frame, and not who, or for which place.

**Fix.** Each record starts with a stamp: the id of the boot that wrote it, mixed with the segment's number and the frame's offset. The first two are in the file's name, where no misplaced block can change them.
A frame with another stamp is damage. Only a record with the right one can tell of a later format, and still stops the start. The version byte is no longer read, since `process.json` gives the
folder's format and shuts earlier releases out. A frame that runs past the segment's end is now reported as damage if another append follows.

The releases' segments have names without an id, and are read without stamps. No later release writes such a name, so a record in one that does not decode is damage.
A block of another WAL in one of those cannot be recognized; the first checkpoint after the upgrade deletes them.

**Not taken.** A stamp made from the node's number would turn the whole WAL into damage if its data were ever started under another number. Trusting a record whose append is whole, the first design, passes every block of another WAL.

**Cost.** Eight bytes for each record, and new names of segments in format 3.

**Test.** `TestAMisplacedBlockIsDamage` and `TestOnlyAStampedRecordTellsOfALaterFormat`, which replaces the test of the version byte. `TestFilesOfALaterReleaseStopTheProgramAndStay` now makes a later
segment by a record's kind. The tester's script passes with all three sources, and so do its control and the run with another registry's block.
