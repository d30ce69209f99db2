# A table whose index was damaged was deleted, even if it had the last copies
State: fixed
Kind: lost data
Found by: the authors (models), from a lead that came of reading the code
Test: `TestMembersThatHaveAllLostTheirTablesIndexesAreMended`, `TestTablesWithoutTheirIndexesGiveAllTheirRecords`

**How it showed.** In the simulation, all three members lost the indexes of their tables. Every record was intact on three disks, yet the shard never served again.

**Cause.** A start deleted such a file at once, and counted on a peer.

**Fix.** The file stays until no shard of the node may need a mend. Its blocks are [found without the index](../mending.md#a-table-without-its-index), and give clues and values.

**Cost.** The room of the file during the wait, and one read of all of it. Pages are pieced together only from format 5 on. The time was not measured.
