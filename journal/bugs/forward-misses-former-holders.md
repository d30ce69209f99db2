# After a shard had moved, forward=1 and a front refused epochs that were still in the window
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** After all three members of a shard were drained, a node that never held it answered `not_held` for an epoch 14 back. Redirects found it.

**Cause.** Only today's members know the former holders. They name them in their refusals, and forwarding kept only the code.

**Fix.** `forward` and `gatherFrom` add the nodes that a refusal names, up to 24 for a key, each once. They take only the numbers, and the addresses from the map,
so a dishonest holder cannot make a node dial elsewhere.

**Test.** `TestForwardingFollowsAHoldersReferral`. In the original case 9 of 9 attempts now get the record, and its control passes.

**Cost.** None.
