# A follower that was readdressed counts as stopped at its next pause, if the lead moves meanwhile
State: fixed
Kind: hang
Found by: an independent tester of the sealers' fixes
Test: none, since the mechanism is gone. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it shows.** A leads three sealers. The running follower C gets a new address with `readdress`, and goes on following A. Any time later C is paused, and a short cut of A's network
moves the lead to B. B logs that C counts as stopped, since "it has not spoken to this sealer since a start or a change of its seat". C resumes and A dies. Neither B nor C has restarted, but
they seal nothing: C waits for A. [The manual](../../docs/faults.md#when-the-sealers-do-not-resume) gives up only a sealer that has not reached the leader since its `readdress`, and C had.
Before [that rule](lost-sealer-never-counts-as-stopped.md), roots went on.

**Cause.** `readdress` raises the seat's tenure, and `hasMet` (`sealer/deadsealer.go`) wants a message with the new one. `meet` is called only for the log's messages, which two followers do not
exchange; their check-ins do not count. So B has the old tenure for C until an election in which C speaks, or a restart, and takes its silence alone as evidence.

**Fix.** Each check-in, which all sealers exchange, carries its sender's tenure, and `hasMet` counts that too.

**Test.** `TestAReaddressedFollowerIsNotGivenUpAtItsNextPause`. The tester's script and its control pass.

**Cost.** One more field in a check-in.
