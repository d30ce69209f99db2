# A drain moved replicas out of their site when the site's other node was away for ten seconds
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** All 12 shards of the draining node had two members in one site for 11 s, and were copied twice.

**Cause.** If no usable node fitted the site, `rescue` took any node, also for a member that was healthy.

**Fix.** Only a member that is down may be replaced against [the rule of sites](two-drains-share-a-site.md). A drain waits. If the site's other node stays away for `--replace-after`, the
site no longer counts, and the drain goes on.

**Test.** `TestADrainWaitsForTheOtherNodeOfItsSite`, and `TestADrainEndsThoughItsSiteHasNoOtherNode` against waiting for ever. The original case and its control pass.

**Cost.** Such a drain takes up to `--replace-after` longer.
