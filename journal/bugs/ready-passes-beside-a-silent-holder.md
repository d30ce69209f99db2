# `ready` stops waiting for the last copy of the proof window when the node that has it restarts or pauses
State: open
Kind: lost data
Found by: an independent tester of the core

**How it shows.** The disks of a shard's three nodes are replaced in turn, each after `ready`. The second `ready` waits, since only the third node has the earlier epochs of the window.
That node is killed and started a second later, or paused for 8 s. `ready` exits with 0 at once. After the third disk, reads of those epochs are refused with `not_held`. The newest records are not harmed.

**Cause.** `AddHistory` in `internal/sealer/health/history.go` awaits nothing when no holder answers `has`, as if the epoch were already gone. A holder that is `silent` or `unsure` may still have it.
`ready` polls twice a second, and one such status is enough. The same line serves pins.

**Test.** The script `store/ready-passes-beside-a-silent-holder`.
