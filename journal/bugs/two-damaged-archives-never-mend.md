# Two archives with different bad blocks did not mend each other
State: fixed
Kind: broken promise
Found by: a model that tested the archives

**How it showed.** Each of two archives had one flipped bit, in different records of one shard. After 150 s both were still damaged, and `export` of the epoch got none of the shard.

**Cause.** An archive did not use its own damaged volume as a source, and needed one peer to give all the pages that it wanted. A volume failed a whole reply at a bad block.

**Fix.** A reply now ends at the damage: records and cuts for other archives, and pages and ranges for readers. The asker goes on from there with the next source, and round again while that gets further (`gather` in `archivist/records.go`).
Its own damaged volumes are among the sources, so an archive that has only the damaged keys is enough. See [the design](../mending-archives.md).

**Test.** `TestArchivesThatAreDamagedInDifferentPlacesMendEachOther`, in which a third archive also copies from the two, and `TestAnArchiveMendsFromOneThatHasOnlyTheDamagedKeys`.

**Cost.** A sole archive tries once after each start to copy a damaged volume, which may take that volume's room again. No message changed.
