# Nobody can copy a shard from nodes whose disks filled during a write, so it is never made anew
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** Of 16 nodes, one member of a shard was dead. The disks of the other two filled up just as they acknowledged a write. Both proved that write, but after 60 s, with `--replace-after 5s`,
none of the 13 nodes with room had the shard, and puts were refused with `disk_full`. It was the same when all three members were up and full. The shard came back only once those disks had room.
If they filled 1.5 s after the write, the shard was [made anew](../../docs/scaling-out.md#moves) and took writes. A shard that is written in every epoch has such a batch from its close until a little after its seal.

**Cause.** The sealed batch is in the WAL and in memory, but `DB.Put` (`node/store/rows/db.go`) has no room to store it. Repairs are served only from the store: `Store.Hold` (`node/store/prune.go`) answers
`ErrNotYet` for as long as the disk is full, and every learner asks again for ever. [The earlier fix](full-nodes-give-no-copy.md) was tried on an idle shard.

**Fix.** The store remembers the steps that a `Commit` has failed to store (`node/store/unstored.go`), and `Hold` gives their versions. `At` does not, so nothing takes them for stored.
`Dump` and `DumpChanges` refused such a version, and now lay its batches over the rows on disk. `NotesOf` gives those steps' request ids too: without them the new members refused a retry of the last write as `recovering`.

**Not chosen.** A learner could copy the stored cut and be sent the later batches. That needs a new request, and a repair toward a cut that no notice names.

**Test.** `TestACutIsCopiedFromMembersThatCannotStoreIt` and `TestPeersGetTheSameOfAVersionBeforeThereIsRoomForIt`. With the tester's script the shard takes writes again, also when all three members are full.

**Cost.** One more look under the store's read lock for each request of a repair.
