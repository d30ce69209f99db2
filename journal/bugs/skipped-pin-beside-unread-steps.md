# A pin that is copied beside unread rows and unread steps can go bad when they come back
State: open
Kind: lost data
Found by: reading the code

This is what is left of [an earlier bug](unread-rows-beyond-the-last-step.md). It harms one copy of a pinned epoch, which the next start finds and a peer repairs. The pin is lost only if no peer has it by then.

**How it showed.** In a test of the store. A start could read neither a file of rows nor a file of steps. The shard was repaired past a pin that deleted some of those rows, and then copied the pin.
With the files back, the pin did not match its digest. A node gets there only if both reads fail for a whole window and then succeed.

**Cause.** The copy stores how the pin differs from the rows that it can see. Where all steps were read, folds first outrank the unread rows. With unread steps they must not: a pin that
seems to be skipped may be stored, as the last copy. By the code, no fold outranks an unread annex either.

**Tried.** Folding first, which fixed the other cases. On paper, a `Void` for the whole pin: it would stay in memory as pending rows for as long as the shard may not be folded.

**Test.** `TestAPastVersionIsNotCopiedBesideRowsThatAStartMissed`, in its last case.
