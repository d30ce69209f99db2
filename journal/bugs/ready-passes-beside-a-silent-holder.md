# `ready` stops waiting for the last copy of the proof window when the node that has it restarts or pauses
State: fixed
Kind: lost data
Found by: an independent tester of the core

**How it showed.** The disks of a shard's three nodes are replaced in turn, each after `ready`. The second `ready` waits, since only the third node has the earlier epochs of the window.
That node is killed and started a second later, or paused for 8 s. `ready` exits with 0 at once. After the third disk, reads of those epochs are refused with `not_held`. The newest records are not harmed.

**Cause.** `AddHistory` in `internal/sealer/health/history.go` awaits nothing when no holder answers `has`, as if the epoch were already gone. A holder that is `silent` or `unsure` may still have it.
`ready` polls twice a second, and one such status is enough. The same line serves pins.

**Fix.** Only a holder that says so counts as a copy, and any that has not denied it may have the last, unless it has been removed. A node that the leader has not heard is awaited too.
The same mistake had a new learner count as a copy, also for `pin`: its report from before it was listed names no gap. It now counts as silent.

**Cost.** If all other holders lack an epoch of the window, `ready` waits it out beside a dead node too. For a pin it fails until that node is back, with any disk, or the epoch is unpinned, as `remove --force` does.
That holds even if the dead node lacked the pin as well. A time limit was not chosen, since the pin would be lost after a longer absence.

**Test.** `TestANodeIsAwaitedWhileAnotherMayHaveTheLastCopy` and `TestAReportFromBeforeANodeWasListedIsNoCopy`. With the tester's script `ready` goes on waiting.
