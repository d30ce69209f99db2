# After a full stop, three sealers wait for a successor whose `join` is unfinished, and that `join` waits for them
State: open
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** A `join` for the seat of one sealer of three was killed just after its admission, and then all machines restarted. Each repeat of it failed after 30 s with `the sealer is starting`.
The other two logged that they waited for the newcomer, so no root came and no node served. [The manual](../../docs/membership.md) says that an interrupted `join` can be finished later.
A `join` also stops there by itself when a sealer is replaced on its own machine, until the old folder is moved. A restart of only one other sealer does no harm.

**Cause.** `Answer` (`sealer/admin/desk.go`) refuses every visitor while `State` is nil, which it is until the sealer is admitted and current. That needs both others of three (R14),
and the newcomer cannot run without the certificate. `join` allows for a missing leader, but not for this. The operator's way out is `--lost` with the name of a sealer that is not lost.

**Test.** The tester's script, among the known issues. In the control the `join` is finished before the stop.
