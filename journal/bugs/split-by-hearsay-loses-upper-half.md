# A split that its members learn of only from a leaving node loses its upper half
State: fixed
Kind: lost data
Found by: the simulation, in one seed of 2,000

**How it showed.** The sealers stopped just after they had sealed a split. Their notice reached only a node that was leaving the shard, and all three members restarted.
When the sealers came back, no node had the upper half, and its keys could be neither read nor written. No release has this bug.

**Cause.** A notice names only its own node's shards, and a leaving node has no part in an upper half. The members took the lower half's cut from that notice.
They then dropped the upper half, as they do when a sealer's notice shows that it is not theirs.

**Fix.** Until a sealer has sent its own notice, a node keeps every half that it computes. Waiting with the split would be as safe, but a node whose upper half has really moved
away would then not serve the lower one until the sealers return.

**Test.** `TestASplitThatIsKnownOnlyByHearsayKeepsItsUpperHalf`.
