# A node that missed the seal of a batch dropped it, though it was one of two copies of that epoch
State: fixed
Kind: lost data
Found by: the simulation, with seed 359 at 1d1e222

**How it showed.** A node attested a batch and was killed at its seal. It was replaced, and came back with its disk whole. Later the other copies lost their disks in turn, each after the last was rebuilt.
No node proved that epoch of the window (R16). The newest records were never at risk, but a pin of that epoch was lost as well.

**Cause.** A replica applies a logged batch only if it knows that the batch was sealed: from a mark in its WAL, or from the hash of a cut in a notice. It has neither for a seal that it missed, once the shard has
moved on. A former holder then kept the batch and never applied it. The same mistake was worse in a member, whose repair dropped it (R9). That took no restart: being cut off did the same. The upper half of such a split lost its first epochs too.

**Fix.** The replica asks the sealers for the shard as of the first provable epoch that may have sealed its next logged batch, and goes on until their cut is not among its batches (`replica/missed.go`, `node/missed.go`).
Each answer counts like a notice that it had heard. Its repair waits for that, and so does the repair of a half that those batches split off.

A hash in each of a notice's earlier marks would reach only four cuts back. The cut at which a holder left, in the ledger, would not help a member. Both would also change the sealers' formats.

**Tests.** `TestACutIsReplayedByANodeThatMissedItsSeal` and the others of `sim/missed_test.go`. Seed 359 passes at 1d1e222 with this change alone.

**Cost.** A node that returns makes one request for each such epoch, for all its shards together, and applies those batches before it repairs. If the sealers go on sealing and name no past cut, the repair
waits for eight epochs, and the batches are then dropped with a warning. Nothing changes for a replica that keeps up.
