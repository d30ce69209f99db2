# While no sealer is up, a refusal may not name the node that has an old epoch
State: open
Kind: broken promise
Found by: the authors, by reading
Test: `TestWithoutSealersARefusalLeadsToAPinBehindManyShards`

**How it showed.** Only in that test. Twelve other nodes seemed likelier to keep a pin than the one that did, so the refusal left it out. The read is then refused until a sealer is back.

**Cause.** Only the sealers know who held a key at an old epoch. Without them a node [guesses](moved-past-needs-a-sealer.md), and a refusal names 12 nodes.
A forwarding node asks 24 in all. From each seed the TypeScript client follows 6 referrals, and the Go client's last resort 8.

**Options.** None was built. Higher limits only move the fault, and let a liar use up more of a read's time. Asking every node of the map would cost a request to each for every read of a lost epoch.
The cure is for a shard's holders to store who has its keys at each pin and in the window, and to hand that on at each split and move, which takes a new format.
