# Nobody copied a shard from nodes whose disks were full, so one with two full members and a dead one was never made anew
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** Both full members proved the record, and after 30 s neither of two empty nodes had a copy.

**Cause.** A full node reports itself as stuck, and both the planner and a learner took that for dead.

**Fix.** The planner begins a move if any holder answers at all. A repair asks stuck nodes last, and only if no other has the shard, since a disk that hangs looks the same.

**Test.** `TestShardIsCopiedFromMembersWhoseDisksAreFull`. On the real programs an empty node now gets the shard.

**Cost.** None.
