# A clock for the TypeScript tests

Several tests of the TypeScript client failed now and then in CI, where they ran beside all the Go tests and took 19 minutes. The client asks a second node when the first has been silent for 500 ms, and gives a request 10 s.
So a test that counts requests, or expects a liar to be caught, also measured the machine. Beside 25 busy loops, a crowd of 60 large reads made 115 requests where it usually makes 62, and the real node behind the test's front refused 34 of them.

| Option | Outcome |
|---|---|
| Longer timeouts in the tests | The 500 ms is no option of the client, and a crowd with more time no longer needs to thin out |
| Run the suite alone | The host can still stall it |
| Node.js's mock timers | In version 20 they leave out `performance.now`, and each test must advance them itself |
| A clock that moves only when nothing else can | **Chosen**, in `js/test/support/simulation.js`. Stand-ins for nodes are called directly, and a real node answers in no time. The tests keep their timeouts, delays and counts |

Writes go over TLS from `node:https`, and stay on the real clock. So "many transactions, while a primary dies" still needs a cluster that seals 200 transactions about as fast as a publisher's 10 s of patience run out.
With the whole cluster on one core it sealed 13 a second. Beside 24 busy loops none ended as `conflict`, beside 30 loops 14 did, and beside 48 none was sealed, in one run each.
Before [a fix](bugs/sound-shard-gives-up-a-transaction.md), 49 failed beside 30 loops, and 135 and 139 beside 48. Excusing a transaction's wait behind its client's others was not tried, since it would lengthen every call on a contended key. [The parts also miss each other](bugs/parts-fall-out-of-step.md).

The clusters' window was also only five minutes long, and the last tests of a file read its first epoch. It is now an hour. The program is built once, where each cluster linked its own, and a machine with many cores runs several files at once.
