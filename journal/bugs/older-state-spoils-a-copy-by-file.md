# A state from a backup spoiled a copy that was kept by files
State: fixed
Kind: wrong answer
Found by: a tester of [the fix for pipes](older-state-spoils-a-copy.md) (a model), on real processes
Test: `TestAFileOfAStateThatWasPutBackMayNotPassOverWhatTheCopyHas`

**How it showed.** A file that wrote two bad records was imported, and the source took both back. The state was put back from before that file, and printed the next with `--catch-up`. Its import exited with 0, and the copy kept the bad records.

**Cause.** A file that begins before the bookmark was always taken for one that is imported again.

**Fix.** Files that are imported again have a step that ends just where the last changes were sent. A step that passes over that epoch is from another run, and the import stops.

**What is left.** A run with both `--catch-up` and an `--until` before that epoch is not noticed.
