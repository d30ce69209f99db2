# `join` could call a fresh invitation expired
State: fixed
Kind: wrong answer
Found by: an independent tester of the core, with recorded histories

**How it showed.** Once, while sealers were being paused and killed, `join` exited with 4. Repeated, it worked. It has not been seen on the real programs since.

**Cause.** One sealer that was behind then decided. [It has since taken most](first-sealer-never-learns-it-retired.md), but most lack a committed invitation too, if its leader dies before it has told them of the commit.
A test with such answers showed the refusal.

**Fix** (`visit` in `app/operator`). Most must still know nothing of it after three seconds, which is time for an election.

**Test.** `TestOnlyMostSealersRefuseWhatTheyHaveNotHeardOf`.

**Cost.** A wrong invitation is refused after about 4 s, and not at once. An election that takes longer still gives the false refusal.
