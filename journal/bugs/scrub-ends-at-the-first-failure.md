# One object that failed to be read hid the damage of all after it
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** It was shown only in a test. Each scrub reads a run's first segment first, so a refusal of that one left the whole run unread, hour after hour.

**Cause.** The scrub returned at its first error.

**Fix.** It goes on, and ends only after eight failures in a row.

**Test.** `TestAScrubGoesOnAfterAnObjectThatFails`.

**Cost.** None.
