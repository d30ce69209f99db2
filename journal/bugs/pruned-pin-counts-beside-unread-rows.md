# A pin that is copied over a pruned step counts while unread rows could spoil it
State: fixed
Kind: lost data
Found by: reading the code
Test: `TestAPrunedVersionThatIsCopiedBesideUnreadRowsStaysWhole`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** In a test of the store, after a start that missed some rows and steps. A version whose step stayed only for a later page list was copied again, and `Vouches` accepted it at once.
No loss was shown.

**Cause.** `finishPast` marked the step as [exposed](skipped-pin-beside-unread-steps.md), and then gave it the link of the step that it replaced.

**Fix.** The mark stays.

**Cost.** Such a copy counts only once folds have outranked the unread rows, like any other skipped pin.

**Test.** `TestAPrunedVersionThatIsCopiedBesideUnreadRowsDoesNotCount`.
