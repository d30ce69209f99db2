# Behind a plain balancer, one node that is down fails some TypeScript reads
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for a cut-off node behind a front

**How it showed.** A balancer gave requests to three nodes in turn, and one was killed. 40 of 1,138 TypeScript reads failed if it answered with status 502, and 42 of 1,110 if it hung up. No command failed.
[The manual](../../docs/cdn.md) allows a plain balancer as a front.

**Cause.** All three attempts of a round can reach that node. [The earlier fix](front-fails-reads-beside-a-cut-off-node.md) made further rounds only after `future_epoch`, and in Go not for `MinEpoch`.
Neither client made any after `stale` or a false answer. Only the tests below showed the gaps in Go.

**Fix.** Behind a front, both clients make further rounds after a node was away, behind or lying. A refusal of the question itself, such as `outside_window`, still gets none, and a watcher still takes its slower way at once.

**Tests.** `TestAFrontThatGivesAWholeRoundToAFaultyNodeIsAskedAgain`, and its like in `js/test/routing.test.js`. With the real programs 0 of 2,983 reads now fail.

**Cost.** If a front is down, or all its answers are stale or false, the error comes about 3 s later, after 18 attempts, and the client reports each bad answer.
