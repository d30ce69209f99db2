# A watch of over 256 names asked every shard in every epoch
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAWatchOfMoreNamesThanARequestHoldsAsksNoShard`

**How it showed.** With 300 keys on 64 shards, `watch` made 71 requests an epoch. The manual promises about one for each 256 names.

**Cause.** Both clients surveyed a step only if one request would do, though a survey can go in pieces.

**Fix.** They survey names unless that takes more requests than asking each shard. The same watch makes 4 requests an epoch behind a front.

**Cost.** Such a watch now gets the 400 bytes of proof for each name and epoch that the manual states, also when nothing has changed.
That is much more than before where a shard has many of the names. A later tester (a model) measured one run of each, with 100,000 records in 16 shards and one write an epoch.

| Names | Bytes an epoch, with 17d23150's `watch` | With this one | The nodes' CPU in an epoch, before and after |
|---|---|---|---|
| 300 | 7 KB | 217 KB | 43 and 73 ms |
| 3,000 | 7 KB | 1,030 KB | 32 and 187 ms |

With 3,000 names that saves only about four requests of sixteen. A lower limit of names for each shard would bound the bytes, but the manual promises one request for each 256 names.
