# One wrong byte on each member, in different records of one batch, lost the whole shard
State: fixed
Kind: lost data
Found by: a tester (a model) who damaged disks
Test: `TestDamageInALargeBatchCostsOnlyThePagesNearIt`

**How it showed.** Each member had two flipped bits in the log of rows, in keys that were 1,500 records apart. After a restart the shard had `no healthy copy` for good, though every record was sound on two disks.

**Cause.** One checksum covered all the keys of a batch, here 300 KB. So each member lost the same pages, wherever its damage was.

**Fix.** A record of the log now has about 4 KiB of rows, so damage costs what lies within a sector or so of it, as in a table. The rows of one key stay in one record, which copies of past epochs rely on.
Reading rows out of a damaged record was not built. It fails when the header is hit, and would let rows with a wrong batch number into the store.

**Cost.** 36 bytes of log for each further 4 KiB of rows. The format is the same, and records that an earlier release wrote stay large until they are folded.
