# One small log that a start cannot read makes a node copy whole shards into memory, past its --memory
State: fixed
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** A node with `--memory 128MiB` held one shard of 256 MiB, and had at most 107 MiB resident. It was stopped, missed four writes, and started with `EIO` on its newest `*.rows` file:
2.4 MiB, with one record in a hundred. A minute later it had over 200 MiB resident, its store had grown by about 140 MiB, and the shard still lacked that replica. With eight shards it had 170 MiB, and all eight
lacked it after two minutes. Before [the fix for repairs beside failed reads](repair-beside-failed-reads.md), the same node was whole within seconds, with 111 MiB resident and 3 MiB more on disk.
In one longer run of the script, the shard was whole again about 4 minutes after the start, with a peak of 205 MiB.

**Cause.** A log's rows are spread over all pages, so `findUnread` (`node/store/blind.go`) finds nearly every page blind, and the repair stores all their records anew as pending rows.
After such a start no shard is folded for 4 minutes at least, so `catchUp` (`node/store/tidy.go`) frees nothing, and `putRun` goes on. By reading, `Clogged` then keeps the node from all batches and further repairs.
It is the cost for which [taking every page for blind](unread-rows-beyond-the-last-step.md) was rejected.

**Tried.** Sparing a page whose unread rows agree with the new version. The peer names the keys that were written since the last version. A page is made of what the disk shows for those, and of the
new records for all others. If that has the last version's digest, the page is not blind, and only what it lacks is fetched.

| | As it is | With that |
|---|---|---|
| The script: most memory resident | 201 MiB | 111 MiB |
| The script: growth of the store | 137 MiB | 3 MiB |
| Values fetched of 2,000, if other keys were written since | 2,000 | 200 |
| The same, if the log's own keys were written again | 2,000 | 2,000 |
| The repaired copy, if only the first of two unread logs comes back | Whole | Does not match its digest |

It was dropped for the last row. The digest says what the unread rows give together, and nothing of a part of them. The first log added records that the second deleted, and with no `Void` they came back.
A node starts again as soon as any one of its failed reads succeeds, so a part of them is what it may get.

`findUnread` has that limit too, but only for a page in which all the unread rows cancel out. Such a page is whole in the last version, and so not blind. In the same test with such logs, the copy failed
its digest while only the first could be read, and was whole with both. It is then a damaged copy on a disk that still fails.

**Not taken.**
- Folding during the repair: a fold outranks the unread rows, which may be the last copy of a pin or of the window.
- Ending the repair at the memory's limit: no fold comes before the shard serves, so a bad sector would keep the replica out for good.
- Mending the last version first: peers have it only for a window, and it has the same limit.
- A record that hides the unread stretches of the log from the new version on. That would need no copy, and could replace `Retract`. But each reader must pass over those rows, and each fold must store
  again the older row that shows in their place, also where the stretch has a `Void` of its own. It changes the format and the path of reads, and was not tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). No page is blind any more, and folds go on at once. In the test the repair fetches at most 200 values of 2,000.

**Test.** `TestARepairBesideAnUnreadLogFetchesOnlyWhatItLacks`.
