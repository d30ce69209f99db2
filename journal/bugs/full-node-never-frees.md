# A full node that was restarted never freed its old values
State: fixed
Kind: hang
Found by: an independent tester of the store

Only replicas that were ready were pruned. After a start this one was behind, so it needed a repair, and a full node starts none.
Every shard is now pruned, whatever its state.

Test: `TestAFullNodeThatRestartsFreesItsOldValues`. In the script the node is back in service. It costs nothing.
