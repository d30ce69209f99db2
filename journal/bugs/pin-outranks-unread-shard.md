# A node whose store could not be read at its start copied an old pin, which then outranked and deleted the last copy of the shard
State: fixed
Kind: lost data
Found by: an independent tester of the store's fixes

**How it showed.** One member was behind, one dead, and the third started under read errors. When those ended, its next start deleted its intact store of 31 MiB.

**Cause.** Two fixes met. A shard that [could not be read](../failed-reads.md) looks absent, and the repair of an absent shard [begins with its oldest pin](../pins.md), which the member
that was behind could supply. That step began a new life of the shard, which outranks all earlier ones, although the newest cut never followed.

**Fix.** `firstPin` gives no pin while the start's reads are failing. Only the newest cut may then begin a new life.

**Test.** `TestAnOldPinDoesNotOutrankAStoreThatCannotBeRead`. It shows the loss only if all of the store is unreadable, and not its steps alone. The original case and its control pass.

**Cost.** Such a node copies its pins after the newest cut, and so [fetches twice what they share](late-pin-takes-room-twice.md).
