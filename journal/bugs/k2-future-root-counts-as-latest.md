# A root that was dated in the future passed as the latest until long after sealing had stopped
State: fixed
Kind: wrong answer
Found by: reading the code; an independent tester showed it

Both clients bounded a root's age in one direction. They now refuse a date that is as far ahead. That alone lets the root pass when its date comes,
so a root is also at least as old as the client's log has been without growing, by the monotonic clock. A new client cannot know that, and
for it a misdated root passes within the limit of its date. Only right dates from the sealers cure that.

Tests: `TestARootDatedFarAheadIsNotTheLatest`, `TestARootAgesFromWhenItWasFirstSeen`, and the same in `js/test/latest.test.js`. The tester's script and its control now pass.
Cost: a device whose clock is over five minutes slow fails latest reads, as a fast one did.
