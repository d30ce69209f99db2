# One flipped bit cost a page if no peer had it, where v0.1.0 lost nothing
State: fixed
Kind: lost data
Found by: reading the history of the tests

The page store corrected a bit only in indexes and log records, and `TestAFlippedBitLosesNothing` was replaced by a test that let a peer help.
Correcting blocks had been tried and dropped, since the flipped bits then stayed on the disk unseen.

A block's head and past are now corrected by their checksums. The table is then folded anew, and the node counts the damage.

A value has only its hash. A checksum for each would have changed the row's format and every path that copies values. A checksum for each
block would not do, as a fold would give a new one to a value that had flipped in the log. So a replica that no peer has repaired tries
each bit against the hash, as it goes back to its own store, and stores the row again. The search hashes four times the square of the
length, so it stops at 128 KiB, which was also the limit of v0.1.0. It ends at the first value that it cannot mend, and does not try
that one again. Values that only past epochs need are not mended.

Tests: `TestAFlippedBitLosesNothing` is back, with 96 seeds for 24, and it now checks the values too.
`TestAFlippedBitInAnyFileCostsNoRecord` and `TestALoneReplicaMendsAFlippedBit` are new.
Cost: none for intact data. A bad value of 128 KiB with no peer costs up to 69 GB of hashing, once.
