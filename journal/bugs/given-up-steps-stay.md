# An unread file of steps stays after the node says that it goes
State: fixed
Kind: broken promise
Found by: an independent tester of the store
Test: `TestUnreadEditsGoWithTheirFolder`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** A node logged "those files go", and the file was still there, for the next start to fail on again.

**Cause.** The log of steps was cleaned only once it was large enough.

**Fix.** The segments that such a start found are cleaned as soon as they are given up.

**Test.** `TestUnreadStepsGoOnceTheyAreGivenUp`.
