# A shard that has rows and no step goes bad if it is repaired just after unread files are given up
State: fixed
Kind: lost data
Found by: a seeded test of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** At seed 1476. A start could not read some steps and rows, and found rows of a shard that had left. After `GiveUpUnread` the shard was repaired.
With the reads back, a page did not match its digest. The test at first hid that, by dropping such shards.

**Cause.** `GiveUpUnread` trusts every shard, though one without a step has no version to be whole in. `findUnread` (`node/store/blind.go`) then took no page for blind, and unread rows showed in the repaired version.

**Fix.** Beside unread rows, all pages of a life that the start found without steps are blind, trusted or not.

**Cost.** That repair reuses none of the older rows that it finds.

**Test.** `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`, which no longer drops those shards, and runs 1,500 seeds.
