# A stored version that agreed with itself, but was not the sealed one, counted as a copy of a pinned epoch for ever
State: fixed
Kind: broken promise
Found by: the simulation, in 4 of 1,500 seeds of `TestPinsAmidRandomFaults`

**How it showed.** A node was given a forged store at a pinned cut. It repaired its newest cut, refused every read of the pin with `not_held`, and never copied it. Yet it reported
the pin as held, so the guards of removals counted a copy that was none. No wrong answer was served. It was not shown on the real programs: plain damage fails a digest, and was found before.

**Cause.** The check of a pinned cut compared its records with its own page digests, and those with nothing.

**Fix** (`builder.checkPinned`). It also computes the commitment from the digests, and compares it with the sealers'. A cut that differs is copied anew, like a damaged one.

**Test.** `TestAPinnedCutThatIsNotTheSealedOneIsReplaced`, and the four seeds.

**Cost.** One commitment from scratch for each pinned cut of a shard after each start, in the background check that already reads all its records.
