# A restart while a dead sealer of three was being replaced stopped roots until the operator named the dead one
State: fixed
Kind: hang
Found by: reading the code, and then shown by an independent tester of sealers
Test: `TestTwoSealersRestartInTurnBesideADeadMachine`, `TestRandomDeathsLoseNothing`, `TestTwoSealersRestartInTurnBesideAKilledMachine`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** With one sealer dead, another restarted during the `join`. Both `join` commands failed, and no root came.

**Cause.** A sealer of three needed both others' answers, and the dead seat can answer only after the reseating. To the sealer that kept running, a peer that restarts looks the same as one
that had committed more with the silent third, and has come back with an old disk.

**Fix.** The two that are left rule that out beforehand (`consensus/ended.go`, `sealer/deadsealer.go`).
- The leader *ends the boot* of a sealer that has been silent for 3 s, if its port refuses connections or a successor is invited. It names a later boot, with the id zero. That spreads like
  any boot, so nothing counts the old one's votes, and if the sealer is alive it starts over and asks both others.
- A sealer that has applied a leader's entry under that name, after the roll call, is *indispensable*: nothing is committed without it until it records a new boot of the third.
  It says so in its answer to a poll, and that answer alone admits the other. The floor is its log, so an old disk is as safe as before.
- The roll call that follows hears [every node on the roll](stale-twin-beside-half-of-the-nodes.md). So with only three nodes it [still waits for the dead machine's](restart-waits-for-a-dead-machines-node.md).

Safety does not rest on the third being dead. The evidence only decides when it is free to give that sealer up, and [silence alone is not enough](restart-beside-a-silent-sealer.md).
Being indispensable is kept in memory, so a copy of a disk cannot claim it. A sealer that has lost its log still needs both answers.

**Earlier attempts.** Recording the dead sealer as away had been rejected for what it costs when a partition moves, and doing so only for a replacement because an invitation does not prove a death.
But it need not. Letting the nodes stand in is not safe: they keep only roots, and a pin, a revocation or a reseating may have followed the last.

**Tests.** `TestTwoSealersRestartInTurnBesideADeadThird`, `TestRandomDeathsLoseNothing` and the others of `sealer/deadsealer_test.go`; on real processes
`TestTwoSealersRestartInTurnBesideAKilledMachine`. The tester's script passes unchanged, and its first `join` succeeds.

**Cost.** One election, 3 s after a sealer of three stops; the longest gap between roots stayed at 2.1 s in six kills. A sealer that was only paused or cut off, while its successor was invited or behind a firewall
that rejects, needs both others to return. If one of them fails first, roots wait for that one or for `--lost`. A poll's answer has a new field.
