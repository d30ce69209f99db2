# Copying one past cut could damage a replica's copy of a later pinned one
State: fixed
Kind: broken promise
Found by: `TestAgainstAMap`, with a seed of its own choosing
Test: `TestABackfillDoesNotRevivePastAnOverflowFile`

**Cause.** An overflow file answers only for the versions before the next row of its key. If that row was a deletion, and had gone as garbage, a later version that was then copied
seemed right without it. The copy of an earlier version took the key's row out of the overflow file, where nothing ended it any more. The later version failed its digest, so no answer was wrong.

**Fix.** A backfill stores a deletion for each key that its version lacks only because an overflow file has ended.
