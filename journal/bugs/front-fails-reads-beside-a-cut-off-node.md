# Through the shipped front, one node that is cut off fails reads of sealed epochs as not sealed yet
State: open
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** One of the front's three nodes was cut off from the other processes, and still reached by nginx. With other readers at work, 6% of `get --epoch E` failed with `epoch E is not sealed yet`, for as long as that lasted.
So did 0.1 to 0.3% of a TypeScript client's latest reads. The two other nodes could answer all.

**Cause.** The node cannot know that it is behind, and its `future_epoch` names nobody (`Service.Await`). `deploy/nginx.conf` passes a refusal on, and picks each attempt's node in turn among all readers' requests, whatever its `attempt`.
So all three attempts can reach that node. Neither `Nodes.ask` (`js/src/nodes.ts`) nor `asking.fail` (`client/ask.go`), unless it has seen that epoch signed, makes a second round.

**Test.** The tester's script, among the known issues. In the control nginx cannot reach the node either.
