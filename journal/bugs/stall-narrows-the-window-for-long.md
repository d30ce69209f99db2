# After a stall, a node's write window stayed narrow for four idle epochs
State: fixed
Kind: broken promise
Found by: reading the history of the tests

**How it showed.** `TestAStallNarrowsTheWindowOnlyBriefly` had been eased from one idle epoch to four. Put back, it failed: the window had a fifth of its size.

**Cause.** `pace.Speed` only let its measurements fade, and a stall's time is large beside the assumed cost that takes over.

**Fix.** A node that has had no job for a whole epoch forgets them. Under a steady load that happens only if the jobs take less time than the rounds vary by, and then the assumed cost decides anyway.

**Test.** That test, as it was.
