# A pin that was made after idle shards had moved kept the hold, and puts were refused
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestTheHoldEndsIfThatFreesAShardThatHasLeftAShortDisk`

**How it showed.** The only archive was down, the nodes had outgrown their memory, and shards moved to a new node. After a pin, puts got `memory_full` for the 90 s watched. No release has this bug.

**Cause.** [The node compared batches](moved-pinned-shard-ends-the-hold.md), and an idle shard has the same one at a later pin. The sealers compare epochs.

**Fix.** The node notes the epoch in which it saw the shard leave, and a later pin does not count.

**Cost.** A restart forgets that epoch. The node then keeps the hold for such a pin, which loses nothing.
