# Each scarce epoch costs two reads of the whole shard
State: fixed
Kind: broken promise
Found by: a tester (a model), on 24 machines at their limits
Test: `TestPastVersionsInOrderCostWhatTheyChanged`, `TestACopyInOrderSeesRowsThatNoDigestShows`, `TestACheckInOrderFindsDamageThatNoDigestShows`

**How it showed.** One node was away for 40 s, and another then got an empty disk. For 0.4 MiB of writes to a shard of 172 MiB, the two read 13,423 MiB. On 24 machines, nodes spent 20 to 45% of their core like this for over ten minutes.

**Cause.** Each scarce cut was copied by a whole repair, which read and hashed the shard to find what differs, and again before it stored the edit. A member that had the cut, but had been damaged since, also read all of it for each epoch.

**Fix.** The store remembers the past version that it last found whole, and for each page the first later batch that has a row there (`versions/reading.go`). The next version reads only the pages whose digests differ, or that have a row from between the two.
Equal digests alone would not do, since a key can change and change back. Any failure, repair or lost block ends the series, and the next version is read whole.

The node also keeps the last cut that it has read after that leaves the window. The oldest cut comes first, so otherwise a series could never begin on a shard that takes longer than an epoch to read.

**Cost.** The first cut reads the shard's keys once more, in place of the second reading of its values. A series takes 24 bytes for each page. Each cut still costs its whole list of pages, which is fetched, checked against the commitment and stored.
