# After `set-bucket`, nothing said that the past was still being sent
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAFirstUploadIsUnfinishedUntilThePastIsThere`

**How it showed.** An archive with two volumes was given a bucket. Once the newer was there, `archives` named no trouble. The disk was then lost, and 28 epochs with it.

**Cause.** Only epochs that had no objects at all counted as unfinished, and not those that waited in the outbox.

**Fix.** Each report compares the due epochs that the volumes have with those that the home has, and says `unfinished` while any but the newest are missing.
