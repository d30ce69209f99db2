# A node that was down during an import and its pin stores the records twice, so on the advised disk it never becomes ready
State: fixed
Kind: broken promise
Found by: an independent tester of the store's fixes

**How it showed.** Its peers stored 450 MiB. It stored 650, stopped there for lack of room, and `ready` failed until `unpin`.

**Cause.** It came with [the copying of pins](../pins.md). A repair dates its rows by the newest cut, so `Store.Backfill` stores them again for an earlier pin. Only an empty replica avoids that, and only for its oldest pin.

**Fix.** A fold drops a row that only repeats the pinned row before it, so the two versions share the record as they do on the peers (`rows/repeats.go`). That happens while the copy runs, so
the room is never needed twice. A repair mends a value by storing an equal row, so the fold first checks the older value against its hash. It merges nothing across a batch that is being
copied, a block that it lacks or an annex, nor a row that is ahead of the shard's last step: a row may come, or lie, between the two.

A repair that went through every pin first was not built. It cannot serve a pin that is made after the repair, nor a shard that has no quorum and must not wait.

**Test.** `TestAPinThatIsCopiedLateSharesItsRecords`, `TestADamagedCopyOfAPinDoesNotReplaceTheNewestRecords`, `TestAFoldMergesNoRowsAroundABackfill` and the store's model. In the tester's script the node is now ready, and stored 461 and 518 MiB in two runs, beside its peer's 521 and 469.

**Cost.** Such a node still fetches the shared records twice. The folds of a shard with a pin make one more pass over their rows, and read and hash the older value of each pair.
