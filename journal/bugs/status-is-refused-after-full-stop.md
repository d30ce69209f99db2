# While the sealers wait for a node after a full stop, `status` exits with 4 and names nobody
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** All machines restarted but one, which had only a node. A sealer led, and waited for that node, as it should. For as long as that lasted, `status` printed only `this node has just started`, and exited with 4.
[The manual](../../docs/cli.md#status) promises 0, or 1 if no sealer leads. `members` failed after 30 s, and `/v1/status` showed every node as down.
`SealingStopped`, `QuorumLost` and `SealerDown` fired, though every sealer was up, and their advice is to start the sealers or to ask `status`. Only the leader's log and `ProcessDown` named the node.

**Cause.** `statusCommand` (`app/cli/status.go`) asks for a root first, and ends with the nodes' refusal, since none has had a notice. The leader's view lacks what the roll call has heard
(`nodesVouch`, `sealer/rollcall.go`), and counts a node as up only once its boot is in the log.

**Test.** The tester's script, among the known issues. In the control the last node is started too.
