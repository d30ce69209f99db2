# After a source's read errors had passed, `ready` let it go with the only copy
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the fixes to archives and mends
Test: `TestAVolumeThatCannotBeOpenedYetIsNoGap`, `TestRefusalsCountOnlyUntilTheNextRound`

**How it showed.** Reads of one archive failed for some minutes while a second copied from it. `ready` passed afterwards, though the second lacked those epochs and the first could give them again.

**Cause.** The copier took a refusal for a failed read as final, and never forgot it.

**Fix.** A failed read is no answer. Any other refusal counts only until the next round of copying, which begins after 300 epochs or when an archive comes up.
An epoch that could not be begun is asked for again as long as a source has not answered. Only the first of a run of such epochs gets 20 tries.

**Cost.** Beside lasting damage, `ready` waits during each round.
