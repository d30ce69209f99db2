# A copy that went on from files with `--into` or a pipe lacked a file that was never imported
State: fixed
Kind: wrong answer
Found by: a tester of the fixes to copies (a model), on real processes
Test: `TestAFileThatWasMissedStopsTheRunsThatFollowFiles`

**How it showed.** A state printed two runs into files, and only the first was imported. The same state then went on with `--into`, which exited with 0. The copy lacked the second file's changes for good.

**Cause.** A state that prints into files has no feed, so its bookmark is named after the source. The first pipe or `--into` gives it a feed, which began with an empty bookmark.

**Fix.** A feed remembers that its state had earlier runs. Until it has a bookmark of its own, its reader goes by that of the files. So it also stops if the copy has lost some of those, and goes on once the missing file is imported.
