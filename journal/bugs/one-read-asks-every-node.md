# One read made a node ask every other node, and 3,000 nodes never recovered from a power cut
State: fixed
Kind: hang
Found by: a run on many machines
Test: `TestWithoutSealersANodeAsksNobodyWhoHasAnOldEpoch`, `TestWithoutSealersAKeysHoldersNameItsFormerOnes`

**How it showed.** With 3,000 nodes and 20,000 writes a second, two power cuts of two ended in a state that lasted as long as the load. Nodes opened 36,000 to 40,000 connections a second to each other,
and 7,700 of 8,192 shards had no quorum after two minutes. On 60 local nodes, one read caused 56 more.

**Cause.** A node whose root was late, and that lacked an old epoch, searched all other nodes for a holder. Searches made roots late, and a late root allowed a search, so the work grew with the square of the nodes and fed itself.

**Fix.** The search is gone. [Notices name the former holders](../former-holders.md).
