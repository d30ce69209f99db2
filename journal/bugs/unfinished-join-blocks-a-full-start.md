# After a full stop, three sealers wait for a successor whose `join` is unfinished, and that `join` waits for them
State: fixed
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** A `join` for the seat of one sealer of three was killed just after its admission, and then all machines restarted. Each repeat of it failed after 30 s with `the sealer is starting`.
The other two logged that they waited for the newcomer, so no root came and no node served. [The manual](../../docs/membership.md) says that an interrupted `join` can be finished later.
A `join` also stops there by itself when a sealer is replaced on its own machine, until the old folder is moved. A restart of only one other sealer does no harm.

**Cause.** `Answer` (`sealer/admin/desk.go`) refuses every visitor while `State` is nil, which it is until the sealer is admitted and current. That needs both others of three (R14),
and the newcomer cannot run without the certificate. `join` allows for a missing leader, but not for this. The operator's way out is `--lost` with the name of a sealer that is not lost.

**Fix** (`sealer/admin/join.go`). A starting sealer welcomes whoever proves that it has the key of a seat, by its record of the seats. That same record makes it wait for the newcomer.
It cannot check the invitation's secret without its ledger, so the key stands for it. All others are still told that it is starting.

Admission and the roll call are unchanged. A recorded reseating was committed, so the newcomer gets what it could have had just before the stop, and no new history is possible.

**Options.** Not waiting for the newcomer is unsafe, since nobody can tell that it has never run. The log on the disk may not know that the reseating was committed.

**Tests.** `TestAStartingSealerWelcomesOnlyTheHolderOfASeat`, and on real processes `TestAnUnfinishedJoinIsFinishedAfterAFullStop`.

**Cost.** A starting sealer has not compared its clock with the others', so a wrong one can misdate that certificate.
