# A member that missed a split gave nothing of the upper half
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** One member was down during a split, another lost its disk, and the third had damage in an old record of the upper half. That half stayed without a healthy copy, though the first member had the record.
The simulation then showed the same of a member that missed a merge.

**Cause.** The first member's lower half was repaired past the split at once. `Store.Clues` looked only at a shard's last range, and nothing kept the rows beyond it. After a merge, the member deleted the absorbed shard as soon as it heard that the number was spare.
By reading, cutting all pages anew at a split did not add to this: a page is searched for by its keys, and a repair writes no row beyond its range.

**Fix.** Clues come from every range that a shard has had. A node [keeps](../mending.md#what-a-node-keeps-for-a-mend) the parent's last version before the split, or the absorbed shard, while a mend may need it.
At first the absorbed shard stayed as a shard. It then had to go when a split used its number again, or when memory or disk was short. Its rows now stay as a relic, which has no number.
A member that was cut off, and not restarted, kept nothing either: it still served its old epochs, and that was taken for having the shard.

**Test.** `TestAMemberThatWasRepairedPastASplitMendsTheUpperHalf`, `TestAMemberThatMissedASplitKeepsTheUpperHalfForItsMend`, `TestAMemberThatMissedAMergeKeepsTheUpperHalfForItsMend`, `TestGuessesCombineWhatTheSourcesHave`,
`TestAMemberThatMissedAMergeAndTheReuseOfItsNumberKeepsItsRows`, `TestAMemberThatWasCutOffKeepsTheUpperHalfForItsMend`, `TestTheRowsOfADroppedShardOutliveItsNumberUntilTheyAreForgotten`.

**Cost.** The room of one more version of a shard during the wait. A relic has a record in the log of steps, which earlier releases pass over. The time was not measured.
