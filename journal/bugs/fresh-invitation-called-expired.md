# `join` could call a fresh invitation expired
State: fixed
Kind: wrong answer
Found by: an independent tester of the core, with recorded histories

**How it showed.** Once, while sealers were being paused and killed, `join` exited with 4. Repeated, it worked. It has not been seen on the real programs since.

**Cause.** One sealer that was behind then decided. [It has since taken most](first-sealer-never-learns-it-retired.md), but most lack a committed invitation too, if its leader dies before it has told them of the commit.
A test with such answers showed the refusal.

**Fix.** An invitation names the epoch in which it was committed. A sealer that has a later one refuses for certain, and any other says that it cannot tell yet. For a renewal, the sealer first applies an entry of its own.
The first fix had most sealers know nothing for three seconds, so a longer election still gave the false refusal. An entry for each `join` would have let strangers add to the log.

**Test.** `TestOnlyASealerThatMustHaveHeardOfAnInvitationRefusesIt`.

**Cost.** None. A wrong invitation is refused at once again, and not after 4 s.
