# A rehearsal passes a backup that has lost its root log
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestARecoveryShowsItsPlanBeforeItSigns`

**How it showed.** The folder `roots` was missing. `verify-export` said ok, and the recovery warned only after it had signed. Every root from before the newest volume was then gone.

**Cause.** The rehearsal had checks of its own, which listed the blocks and read none.

**Fix.** It makes the recovery's own plan, for which it reads and checks every block. It fails for missing or damaged roots, and a recovery names them before it signs.
