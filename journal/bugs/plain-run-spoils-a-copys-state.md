# One run without --into left a copy short for good
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestNoOtherUseOfAStateLeavesACopyShort`

**How it showed.** A copy's state was run once without `--into`. It printed the changes and passed them, and the next run with `--into` exited with 0.

**Cause.** Only a pipe gave the state a feed, so only then did it note what it had passed.

**Fix.** `--into` names the feed too. A state that has fed a copy is refused unless its output can reach an import, which then checks for a gap.
