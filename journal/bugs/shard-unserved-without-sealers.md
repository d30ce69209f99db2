# After a power cut, one shard was served by no member until a sealer returned
State: fixed
Kind: broken promise
Found by: seed 902417 of the simulation with merges

**How it showed.** All sealers and five nodes of six lost power, and only the nodes came back. Ten seconds later no member of one shard of eight proved a read. All was well once the sealers were up. Nothing was lost, and no answer was wrong.

**Cause.** The test was wrong. It read each shard's first key with `!` added, and this shard was `[k16, k16!)`. So it asked the members for a key of the next shard, which none of them held.

**Test.** `TestSeedsWithMerges` now reads such a shard's first key. With that one change the seed passes on the code on which it had failed, so the test that replayed it is gone.

A second seed had [another cause](clock-step-silences-the-sealers.md).

Of about 17,400 seeds of f68a0087, these two failed, and a third whose check had missed that most of the sealers' clocks were wrong.
