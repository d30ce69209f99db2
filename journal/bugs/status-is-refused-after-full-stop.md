# While the sealers wait for a node after a full stop, `status` exits with 4 and names nobody
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools
Test: `TestStatusSaysWhatSealingWaitsFor`, `TestTheWordThatKeepersAreLostCoversOnlyThoseNamed`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** All machines restarted but one, which had only a node. A sealer led, and waited for that node, as it should. For as long as that lasted, `status` printed only `this node has just started`, and exited with 4.
[The manual](../../docs/cli.md#status) promises 0, or 1 if no sealer leads. `members` failed after 30 s, and `/v1/status` showed every node as down.
`SealingStopped`, `QuorumLost` and `SealerDown` fired, though every sealer was up, and their advice is to start the sealers or to ask `status`. Only the leader's log and `ProcessDown` named the node.

**Cause.** `statusCommand` (`app/cli/status.go`) asks for a root first, and ends with the nodes' refusal, since none has had a notice. The leader's view lacks what the roll call has heard
(`nodesVouch`, `sealer/rollcall.go`), and counts a node as up only once its boot is in the log. A sealer tells no epoch until the roll call has ended, so the followers seemed to lag.

**Fix.** During a roll call the leader's status counts as up the nodes that have lately answered it, and the sealers that answer its heartbeats. `status` goes on after a refused root, and prints the leader's view without one.
If the log ends with a root that no node has, the leader may show no epoch at all (R14), and so has no status. Its refusal then names the nodes that it waits for, and `status` prints that and exits with 1.

Asking for the root of the leader's epoch did not work: a node that has had no notice refuses that too.

**Left.** `members` still needs a commit, which is how it learns that the operator is not revoked. `SealingStopped` and `QuorumLost` still fire, and are true.

**Test.** `TestStatusDuringARollCallNamesOnlyTheSilent`, `TestALeaderNamesTheNodesThatItsRollCallMisses` and `TestStatusNamesTheNodeThatAFullStartWaitsFor`.
