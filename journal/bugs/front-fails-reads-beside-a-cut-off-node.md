# Through the shipped front, one node that is cut off fails reads of sealed epochs as not sealed yet
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** One of the front's three nodes was cut off from the other processes, and still reached by nginx. With other readers at work, 6% of `get --epoch E` failed with `epoch E is not sealed yet`, for as long as that lasted.
So did 0.1 to 0.3% of a TypeScript client's latest reads. The two other nodes could answer all.

**Cause.** The node cannot know that it is behind, and its `future_epoch` names nobody (`Service.Await`). `deploy/nginx.conf` passes a refusal on, and picks each attempt's node in turn among all readers' requests, whatever its `attempt`.
So all three attempts can reach that node. Neither `Nodes.ask` (`js/src/nodes.ts`) nor `asking.fail` (`client/ask.go`), unless it has seen that epoch signed, makes a second round.

**Fix.** `deploy/nginx.conf` sends `attempt=1` and `attempt=2` to different nodes, which also serves released clients. nginx cannot pass on to the next node after status 425, and a hash of the URL could pick one node thrice.
Other fronts choose as they like, so behind a front both clients also make further rounds after `future_epoch`.

**Tests.** `TestNoNodeGetsAllAttemptsFromNginx`, `TestAFrontThatGivesAWholeRoundToACutOffNodeIsAskedAgain`, and the same in `js/test/routing.test.js`.
In the tester's script, with the new file alone, 0 of 2,609 reads and 0 of 197 commands failed.

**Cost.** Operators must install the new file. Two nodes get all repeated attempts. Through a front, an epoch that is indeed not sealed is refused only after six rounds, which pause about 3 s in all, or when the read's time is over.
