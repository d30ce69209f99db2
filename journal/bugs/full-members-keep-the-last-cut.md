# Nobody can copy a shard from nodes whose disks filled during a write, so it is never made anew
State: open
Kind: hang
Found by: an independent tester of the core

**How it showed.** Of 16 nodes, one member of a shard was dead. The disks of the other two filled up just as they acknowledged a write. Both proved that write, but after 60 s, with `--replace-after 5s`,
none of the 13 nodes with room had the shard, and puts were refused with `disk_full`. It was the same when all three members were up and full. The shard came back only once those disks had room.
If they filled 1.5 s after the write, the shard was [made anew](../../docs/scaling-out.md#moves) and took writes. A shard that is written in every epoch has such a batch from its close until a little after its seal.

**Cause.** The sealed batch is in the WAL and in memory, but `DB.Put` (`node/store/rows/db.go`) has no room to store it. Repairs are served only from the store: `Store.Hold` (`node/store/prune.go`) answers
`ErrNotYet` for as long as the disk is full, and every learner asks again for ever. [The earlier fix](full-nodes-give-no-copy.md) was tried on an idle shard.

**A design, not built.** Serve a repair from the sealed version that reads already use, or let the learner copy the stored cut and be sent the batches after it.

**Test.** The tester's script, among the known issues. In the control the disks fill 1.5 s later.
