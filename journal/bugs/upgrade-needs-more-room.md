# After splits the upgrade needed far more room than a fifth of the store and 1 GiB
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** 500 MB of records whose shards had split about 85 times within the proof window. With an old store of 976 MiB and 1,228 MiB free, every start ran out of room.

**Causes.** Half of that old store was tables that v0.1.0 had replaced and not yet deleted, and the conversion kept them to its end. And the halves of a
split shared their rows in v0.1.0, while each has its own in today's store, so the result was 1,841 MiB.

**Fix.** The dead tables go first. `upgrade.Check` adds up each shard's largest version, logs the room that it wants, and refuses with that figure, before the
folder changes its version, if the result cannot fit at all.

**What is left.** The second cause is how today's store keeps any split, in an upgrade or not. Sharing rows would need a new format and new rules for pruning, and
dropping the earlier epochs would break the window and pins. So a store that has just split many times, and has no dead tables, still needs more.
The upgrade's steps now say to let the window pass first, and what a pin from before a split costs.

**Test.** `TestAConversionTakesTheRoomOfTheOldStoresTrash`. The first case now converts with the same room.

The tester's script later timed out, through no fault of the conversion. It deletes two of the three machines, and since af54cf82 a node rightly waits until the sealers have been upgraded.
With those machines' sealers kept, one run converted 863 MiB to 1,811 in 18 s, with 1,205 free.

**Cost.** None.
