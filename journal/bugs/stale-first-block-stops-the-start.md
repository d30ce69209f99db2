# A first block of an earlier registry keeps a sealer or a node from starting
State: open
Kind: broken promise
Found by: an independent tester of the WAL's stamps

**How it showed.** The first block of a stopped sealer's `data/raft/log` was given that of an earlier registry's, as a lost write on a reused disk leaves. At every start the sealer logged that its log was
damaged and that it would catch up, and then stopped with `the shards do not add up to the root; are the deed keys this registry's?`, which blames other files. A node with such a block in one file of
its store stopped with `written by a later release, or for another registry`. With noise in those blocks both caught up, as [the manual](../../docs/faults.md) says of a damaged disk.

**Cause.** Nothing in a sealer's record names the registry. `memory.load` (`internal/sealer/consensus/disk.go`) keeps the frames before the break, `Group.adopt` restores their foreign snapshot, and `Sealer.build` fails on it.
The node's refusal is meant for a folder of another registry, but `Dir.isForeign` (`internal/node/store/disk/dir.go`) decides on one block of one file, whatever the other files and the `owner-…` label say.
It is what [an earlier fix](misplaced-block-stops-the-start.md) left.

**Test.** The tester's script, among the known issues. In the control the blocks are noise.
