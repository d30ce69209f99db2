# With archives for ranges, a lost object silently takes a recovery back
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestALostObjectOfOneRangeTakesNoRecoveryBack`

**How it showed.** Two archives divided the keys, and the bucket lost one early object of the first. `verify-export` said "ok" at epoch 18 of 63, and `init --from` declared 84 sealed writes lost.

**Cause.** A run with a hole was excused if any other run ended as late, whatever its keys.

**Fix.** Both commands take the epoch from the survey, and their own choosing is gone. A broken run is excused only if the base lies past its break, and about as far as its end. Otherwise they fail, and name the `--epoch` that is left.
