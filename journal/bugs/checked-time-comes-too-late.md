# A recovery shows its base only after the step that cannot be undone
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestARecoveryShowsItsPlanBeforeItSigns`

**How it showed.** `init --from` read a copy of the bucket that lacked its newest objects. The operator saw the old time, as the manual asked, and completed the copy. But the hand-over was stored already, so ten writes that the backup had whole could never return.

**Cause.** The command signed before it printed anything, and only warned of signs that the registry had gone further.

**Fix.** It prepares everything, [shows its plan](../recovery-plan.md), and asks at a terminal. A script goes on only if the plan has no warning, or with `--epoch`.
