# While no sealer was up, a refusal might not name the node that has an old epoch
State: fixed
Kind: broken promise
Found by: the authors, by reading
Test: `TestAKeysHoldersNameItsFormerOnesAtEveryProvableEpoch`, `TestWithoutSealersARefusalNamesAPinBehindManyShardsFirst`, `TestANodeThatStartsWithoutSealersGuessesByTheMapOnItsDisk`

**How it showed.** Only in tests. Twelve other nodes seemed likelier to keep a pin than the one that did, so the refusal left it out, and the read was refused until a sealer was back.
With real processes, 24 nodes and a pin from before 56 splits were too few to show it.

**Cause.** Only the sealers know who held a key at an old epoch. Without them a node [guesses](moved-past-needs-a-sealer.md), a refusal names 12 nodes, and clients follow 6 or 8.
A node that had started without sealers also guessed without the map on its disk.

**Fix.** Notices name the shards that had a node's keys before, with their holders. The first fix was a search of all nodes, which [stopped large registries](one-read-asks-every-node.md).
[The options](../former-holders.md) has both.
