# Without sealers, a refusal may not name who keeps a pin from before a split
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** Only in a test. A shard had a lower number than the one that it split from, their members had parted, and the sealers were down. Asked about a pinned epoch from before the split,
a holder of the upper half did not name the lower half's members, who keep it. A front that knows no other node would refuse the read.

**Cause.** [`likelyHolders`](moved-past-needs-a-sealer.md) finds a shard's forebears by their lower numbers. But a cancelled split gives its number back, and a shard with a higher one may get it.

**Fix.** What room is left in the refusal goes to the members of the other shards below the key, nearest first. Giving out only rising numbers would change how the sealers replay their stored logs, and would not mend a registry that has such shards.

**Limits.** A refusal names 12 nodes, so such a parent can be hidden behind many nearer shards, until [a search finds it](twelve-referrals-hide-a-holder.md).

**Test.** `TestWithoutSealersARefusalLeadsToAPinWhateverTheShardsNumbers`.
