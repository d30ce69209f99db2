# Two archives with bad bits in neighbouring blocks did not mend
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** Both stayed damaged, though every record was sound on one of them.

**Cause.** A scan ended at the first bad block, and nobody could name the first key behind it.

**Fix.** A volume that gives its remnants searches for where a bad block ends, and goes on from there.

**Test.** `TestArchivesThatAreDamagedInNeighbouringBlocksMendEachOther`.

**Cost.** Some hundreds of seeks for each bad block of a page that no archive gives whole. The time was not measured.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that. If both archives' objects are damaged too, the bug [came back, and was fixed in the objects](twice-damaged-epoch-costs-sound-records.md).
