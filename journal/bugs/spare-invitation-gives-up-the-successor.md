# After a repeated `invite --replace`, a pause of the new sealer and the death of another stop roots
State: fixed
Kind: hang
Found by: an independent tester of the sealers' fixes
Test: none, since the mechanism is gone. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** `invite --replace` ran twice, and the second invitation was used. When all were ready, the successor was paused for 8 s, and then the leader died. The two that were left
had never restarted, but sealed nothing: the successor waited for the dead leader to confirm its "start". With one invitation roots went on.

**Cause.** `endDeadSealer` (`sealer/deadsealer.go`) takes any unused invitation for a seat as word that its sealer is being given up. One that was made for the seat's earlier holder stays
until it expires, an hour by default. So long, silence alone ends the successor's boot, which [was rejected](restart-beside-a-silent-sealer.md) for this very stop.

**Fix.** An invitation records the seat's tenure, and counts only while the seat has that one (`SuccessorInvited`, `sealer/ledger/join.go`). The spare can still be used.

**Not done.** Dropping invitations as evidence would end this too. But a machine that has lost power refuses no connection, so [a restart during its replacement](restart-during-replacement-k16.md) would stop roots again.

**Test.** `TestOnlyAnInvitationForItsOwnSuccessorGivesASealerUp`. The tester's script and its control pass.

**Cost.** An invitation that is older than a `readdress` of its seat is no evidence either.
