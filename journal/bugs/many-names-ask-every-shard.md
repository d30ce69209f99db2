# A watch of over 256 names asked every shard in every epoch
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAWatchOfMoreNamesThanARequestHoldsAsksNoShard`

**How it showed.** With 300 keys on 64 shards, `watch` made 71 requests an epoch. The manual promises about one for each 256 names.

**Cause.** Both clients surveyed a step only if one request would do, though a survey can go in pieces.

**Fix.** They survey names unless that takes more requests than asking each shard. The same watch makes 4 requests an epoch behind a front.

**Cost.** Such a watch now gets the 400 bytes of proof for each name and epoch that the manual states, also when nothing has changed.
