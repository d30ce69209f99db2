# Large values for several nodes all time out together on a slow uplink, and end `unknown`
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** The Node.js publisher wrote a value of 1 MB to each of five primaries over 1 Mbit/s. That takes 42 s, and the manual allows 90. All five ended `unknown` after 45 s,
and one or two were stored. Five values for one primary were all sealed. Fifteen values of 200 KB over 512 kbit/s fail in the same way, and in two runs of three `import` ended two or three of them as `unknown` too,
though one crosses that link in 3.1 s of the 7 that the manual allows. Small records for five nodes can also end `unknown` in Node.js: 741 of 5,000 of 1 KB did, over 1 Mbit/s with a queue of 1 s.

**Cause.** [The fix for slow uplinks](ts-publisher-fails-on-slow-uplink.md) keeps an `Uplink` (`js/src/uplink.ts`) for each node, and each always lets one value go. They share the one slow link,
so each gets a fifth of it, which is under `SLOW_BYTES_PER_MS`. The more nodes, the faster the link on which this happens. Waiting for another node's upload is not excused either, so the second attempt uses up the 30 s.
A node gives a body 30 s, which is less than the publisher gives 1 MB, and then answers `bad_input`, which `Publisher.persist` takes as final. The Go client's `client/uplink.go` also narrows each stream by itself.

**Fix.** In both clients, the nodes that have been silent share one window and take turns in it. Other nodes are not held up, so one paused node costs them nothing.
Silence narrows the way to one node, and quick answers widen them all. Neither the wait for a turn nor the time that a refused write took to cross uses patience.
A node answers a body that is late with `unavailable`.

Sharing the window was not enough. Runs on real links showed these causes too:

- A connection that is closed goes on sending what the kernel holds, which was 20 s of the link. Both clients now reset one that has timed out.
- A node keeps speaking while a message arrives, so a Go stream could last 30 s, which is all the patience of a write in doubt. That time is excused if the next messages are smaller.
- Go's writes expired in their lane behind their own node's slow message.
- Node.js counted all of a failed request as sent, up to 32 MiB of a call, and those ids ran out after two minutes. A body now leaves in pieces, a node gets one large request
  at a time, and only writes that began to leave keep their ids. They go first. The others get a new nonce with their new epoch: with the old one, a dishonest primary
  that had their neighbours in the signed group could have rebuilt their proofs, and applied them twice.

Widening each node's way by itself was a mistake: a small request is quick on a full link, and requests grew until they took 17 s.

**Test.** `js/test/patience.test.js`, `client/link_test.go`, `TestABodyThatComesTooSlowlyMayBeSentAgain`, and the tester's script at several sizes and speeds.

**Cost.** The first 12 s on a slow link are still wasted, and up to 30 s in Go. Large values go one to an epoch or two. After a stall of the client's own network,
all nodes share 128 KiB, which doubles with each epoch. What began to leave before the first time-out must still cross within two minutes: in Node.js that is a value
or a socket's buffer for each node, and in Go the nodes' credit.
