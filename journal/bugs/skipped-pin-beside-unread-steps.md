# A pin that was copied beside unread rows and unread steps counted as a copy, and could go bad when they came back
State: fixed
Kind: lost data
Found by: reading the code
Test: `TestAPastVersionIsNotCopiedBesideRowsThatAStartMissed`, `TestAPastVersionBesideAnUnreadOverflowStaysWhole`, `TestAPinThatIsCopiedAfterRowsWereGivenUpStaysWhole`. [The audit](../audit-of-the-tests.md) says what became of those named below.

This is what was left of [an earlier bug](unread-rows-beyond-the-last-step.md). `status`, `ready` and `remove` relied on that copy, so the others could be given up for it.

**How it showed.** In a test of the store, and in the simulation. A start could read neither a file of rows nor a file of steps. The shard was repaired past a pin that deleted some of those rows,
and then copied the pin. With the files back, the pin did not match its digest. One unread annex did the same.

**Cause.** The copy stores how the pin differs from the rows that it can see. Where all steps were read, folds first outrank the unread rows. With unread steps they must not: a pin that
seems to be skipped may be stored, as the last copy. No fold outranks an annex.

**Fix.** The order is turned round: the pin is copied, which is the checked replacement that the folds wait for, and it counts only after them. Its step has a link of its own, `exposed`.
The node reports such a pin as lacking until this boot has read it whole, and folds have outranked the unread rows or the unread annex is gone. If the reads come back sooner, the copy may still
be wrong. Nothing has relied on it then, it gives no wrong answer, and it is mended as any damaged pin is.

**Not taken.**
- A `Void` for the whole pin: it would stay in memory as pending rows for as long as the shard may not be folded.
- Declining the copy until the files go: they would have to go on the peers' word, with nothing stored in the place of a pin that they may hold.
- Forgetting the step at a restart: the copy is most often right, and may be the last by then.

**Cost.** Such a pin shows one copy fewer for at least 4 minutes, and until the shard's other pins are whole and its tables have been folded once. After each later start it counts once it has been read.
A step's link has one more value. Writes and reads do no more work.

**Test.** `TestAPastVersionIsNotCopiedBesideRowsThatAStartMissed` in its last case, `TestAPastVersionBesideAnUnreadAnnexCountsOnceThatIsGone`, and in the simulation
`TestAPinThatUnreadRowsMaySpoilDoesNotCountAsACopy`.
