# When a copy of a sealer started beside the original, both exited
State: fixed
Kind: broken promise
Found by: a tester of sealers and witnesses, which is a model

**How it showed.** Within about 15 s both ended with 4, and `serve` left both down.

**Cause.** The two took the seat in turns, and each gave up at its fourth displacement. The last survey of the first had already displaced the second. The count was also never reset, so one that had outlived a twin exited at its next displacement.

**Fix** (`noteHolder` in `sealer/consensus/survey.go`). Displacements are counted for each rival boot, and only the higher boot gives up. Usually [the copy has found itself out](twin-sealers-never-exit.md) before that.

**Test.** `TestOfASealerAndEachOfItsCopiesOneGoesOn`.

**Cost.** None.
