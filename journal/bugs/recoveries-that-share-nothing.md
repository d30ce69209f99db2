# Two recoveries or first starts that share no backup can give an epoch two roots
State: limit
Kind: wrong answer
Found by: the model that wrote the hand-over
Test: `TestRecoveredFoldersStartOnlyOnce` and `TestARecoveryKeySignsForEachRootLogOnce` for what is closed

**The limit.** It is what is left of [folders that start twice](recovered-folders-start-twice.md).

- Older copies of the recovery keys meet a copy of the bucket that lacks the first hand-over, and no seed shows the new log. Both recoveries then take the same number.
- The backup is a folder that the sealers' machines do not have, and the new folders are started twice.

**Why nothing can fix it.** In each case the second run has exactly the inputs of the first, and no channel to it. It must go on, since the first had to.
Only chance or a clock could make the two differ, and neither always does. Epochs stay below 2^53, which leaves 8,191 numbers for root logs, and those must rise. A number from the date would use them up in 22 years at one a day, and would not part two runs of one day.
Different numbers would not join the two clusters either: each would still refuse the other's readers.

**What was closed.** A recovery refuses if a seed shows a later root log than its backup has. If the keys' files show one, its plan warns, and a script stops.
