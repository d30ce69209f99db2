# After a preload, some nodes lead next to nothing for minutes, and the others cannot be relieved
State: fixed
Kind: broken promise
Found by: a benchmark of [slow nodes](../one-delay.md)
Test: `TestPrimariesSoonReturnToANodeThatWasOnlyBrieflyBehind`, `TestIdleNodesRelieveASlowOneThoughTheyLeadMuch`

**How it showed.** After a preload, three of twelve like nodes led 6 shards and the others about 20. Three of those then became slow, and one still led 13 after 20 s. In another run on that registry, 14 to 22% of the writes stayed late.

**Cause.** A node that had been behind counted as leading two mean nodes' primaries more. It lost that only after a minute, and then over two more. Meanwhile the others were at a quarter over the mean, and so could take no more.

**Fix.** The probation is 20 s, and a node that rests gets its share back within about half a minute after that. For the sake of a node that is behind, others lead up to 1.5 times the mean.

**What it does not explain.** Large runs have had late writes in the first 20 to 30 s of a load. This may have been one cause, but we did not show that. [The first 10 s are still late](../one-delay.md#what-stands-in-the-way) on dense nodes.
