# After a repeated `invite --replace`, a pause of the new sealer and the death of another stop roots
State: open
Kind: hang
Found by: an independent tester of the sealers' fixes

**How it showed.** `invite --replace` ran twice, and the second invitation was used. When all were ready, the successor was paused for 8 s, and then the leader died. The two that were left
had never restarted, but sealed nothing: the successor waited for the dead leader to confirm its "start". With one invitation roots went on.

**Cause.** `endDeadSealer` (`sealer/deadsealer.go`) takes any unused invitation for a seat as word that its sealer is being given up. One that was made for the seat's earlier holder stays
until it expires, an hour by default. So long, silence alone ends the successor's boot, which [was rejected](restart-beside-a-silent-sealer.md) for this very stop.

**Test.** The tester's script, among the known issues. In the control there is one invitation.
