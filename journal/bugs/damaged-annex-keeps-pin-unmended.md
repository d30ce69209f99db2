# If two pins need one damaged annex, the earlier is never mended, and its node never becomes ready
State: open
Kind: broken promise
Found by: an independent tester of the store's fixes

**How it showed.** After damage to the first sector of an annex, a node mended the later of two pins only. Its peers still proved both.

**Cause.** The backfill of the earlier pin reads the next version, which still asks for the damaged annex, so `appendShields` gives up. An annex is never folded, and stays while a pin lies in its span.

**What is left.** No fix has been tried. The node loses nothing more than the damaged copy, and says which pin it lacks.

**Test.** The tester's script, among the known issues.
