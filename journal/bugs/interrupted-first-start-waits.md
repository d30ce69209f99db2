# A first start that was interrupted waited for a node that had never run
State: fixed
Kind: hang
Found by: a tester (a model), on real processes, before the cause was released

**How it showed.** Three nodes of four were started. One died between its promise and its first mark, and the sealers restarted. With all three up again, sealing waited for node 4, "since the marks of node-3 are gone".

**Cause.** A founder [takes a keeper without a mark for an emptied one](../keepers.md#keepers-that-are-known-to-have-forgotten), unless its own boot has seen that nobody had any. A later boot saw the half-marked base.

**Fix.** While the highest mark is that of the first entry, or of an upgrade's, a keeper that shows a promise does not count as emptied. An emptied one has no promise, and gets none before a survey has passed.

A keeper with neither promise nor mark still counts as emptied. So if node 3 stays off and node 4 comes instead, a new boot waits for node 3. It must: nodes 3 and 4 may have kept entries, before 4 was emptied and the sealers got their first disks back.

**Test.** `TestAFirstStartOutlastsRestartsOfTheSealers` interrupts three starts in a row, on 4, 5 and 9 nodes. All six cases hung without the fix.

**Cost.** One more history past the stated limits looks like a first start. In it, a founding dies just after an emptied node's promise, all sealers then return from their first disks, and the other keepers that answer have
been off since their first mark. No format changed.
