# A full node never learned of deletes, and stayed out of service
State: fixed
Kind: hang
Found by: an independent tester of the store

A full node takes no batches and starts no repair, so the last version that it had never became garbage. Letting it repair would only
fill it again, unless nothing but deletes had come.

Such a node now deletes the replica and copies it anew, if all of these hold:

- It has lacked the sealed cut for a whole window, and no pin is from before that.
- Two other members say in their pulses that they hold the sealed cut, and how large it is.
- Its own copy is larger than that by a sixteenth and 1 MiB. Otherwise a node that is too small would copy its shards in a loop, and
  never be full for long enough to be replaced.
- It has no split to replay, and no file that it could not read.

Test: `TestAFullNodeGivesUpAStaleCopyOnlyIfThatLosesNothing`. In the script the node is back in service.
Cost: a field in the pulse, and a whole copy of the shard. While an older pin stands, the node stays full until it gets room or is replaced.
