# A node passed on what a sealer sent without checking it
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** With a stand-in sealer that changes its replies, a node served a root with a bad signature, a false consistency proof, false tiles and false commitments, and kept the root and the commitments for later readers.
Clients would have called that node a liar, and a cache could have kept the root or the proof for ever. An unsigned "newest" root of epoch 2^40 made the node refuse all latest reads as `stale`. It was not shown on real processes.

**Cause.** `parseRoot` left the signatures to clients, since the sealer was authenticated. Only notices and top openings were checked.

**Fix.** Every signed root passes `checkSigned`, and is encoded anew with the node's own successions and no cosignatures. A consistency proof is checked between its two checkpoints, tiles against a signed root, and
commitments by the audit's own sum, which is now `commitment.CheckSum`. What fails is refused as `unavailable`, and not kept. The map and the status have no proof, and clients blame nobody for them.

**Test.** `TestNothingFalseFromASealerIsPassedOnOrKept`, `TestASealersCosignaturesAreNotPassedOn` and `TestAFalseNewestRootDoesNotMakeANodeStale`.

**Cost.** Only reads that ask a sealer pay: a check of signatures for each root, a second request for a consistency proof, the tiles above a tile, and one sum of all shards for each epoch that is listed.
