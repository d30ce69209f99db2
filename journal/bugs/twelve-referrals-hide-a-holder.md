# While no sealer was up, a refusal might not name the node that has an old epoch
State: fixed
Kind: broken promise
Found by: the authors, by reading
Test: `TestWithoutSealersAReadFindsAHolderThatNobodyNames`, `TestWithoutSealersASearchReachesAPinBehindManyShards`, `TestANodeThatStartsWithoutSealersGuessesByTheMapOnItsDisk`

**How it showed.** Only in tests. Twelve other nodes seemed likelier to keep a pin than the one that did, so the refusal left it out, and the read was refused until a sealer was back.
With real processes, 24 nodes and a pin from before 56 splits were too few to show it.

**Cause.** Only the sealers know who held a key at an old epoch. Without them a node [guesses](moved-past-needs-a-sealer.md), a refusal names 12 nodes, and clients follow 6 or 8.
A node that had started without sealers also guessed without the map on its disk.

**Fix.** While sealing has stopped, a node that refuses an old epoch tries the read on every other node itself, the likeliest first, until two have answered it. It names those first. That needs no new message, and serves clients of every release.

| Other option | Why not |
|---|---|
| Higher limits | They only move the fault, and let a liar use up more of a read's time |
| Every client asks every node | Each read of a lost epoch would cost a request to each, in three clients and in forwarding |
| Holders store who has their keys at each pin and in the window | It takes a new format, to be handed on at each split and move, and an emptied node would lack it |

**Cost.** None while roots go on, or with up to seven nodes. Otherwise a node runs one search at a time, with 16 requests under way, and keeps the outcome for 5 s. A refusal waits for it for at most a second.
One that comes during a search for another shard or epoch has only the guesses, so its reader may have to ask again. On those 24 nodes, 40 reads took 0.6 s before and 0.8 s after, in one run each.
