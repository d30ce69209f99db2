# Beside a lost pin, a damaged former holder keeps a shard's members from being `ready`
State: fixed
Kind: hang
Found by: an independent tester of the operator's commands

**How it showed.** A pin has lost one shard, as new disks could make it under v0.1.0 and 4e21f80. A former holder of that shard, which left before the pin, finds a damaged value. From then on `ready` fails on a member,
also after the window, and says to start the nodes that are down. All are up, and neither `status` nor `members` shows the cause. `remove --force` refuses that holder. Without the damage, `ready` passes.

**Cause.** It came with [the fix for a silent holder](ready-passes-beside-a-silent-holder.md). A damaged replica is `unsure` of every pin (`appendGaps` in `internal/node/pins.go`), and a former holder stays so.
`awaited` in `internal/sealer/health/history.go` takes it for one that may have the last copy, and `KeepingIn` keeps it from being released.

**Fix.** A damaged former holder says that it lacks a pinned cut if its store has no step for it and its WAL no batch, unless its start left files unread (`mayHave`). It is then released as usual.
One that does have a step for the cut still counts as a possible last copy, so `ready` waits until it has an empty disk or the epoch is unpinned.

**Test.** `TestADamagedFormerHolderIsAwaitedOnlyForItsOwnCuts`.
