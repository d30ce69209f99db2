# In a browser 200 ms from a seed that lacks the shard, all of 500 calls of `get` at once failed
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Chromium read from five sound nodes through one seed, which referred it to the shard's holders. In two runs of two, all 500 reads ended with `no reply within 10000 ms`. 100 reads passed,
and so did 500 at 50 ms. [The manual](../../docs/browser-client.md) says that one honest node is enough, and that `get` goes on with fewer at once if a reply waits behind others.

**Cause.** `Connection.send` (`js/src/http.ts`) calls `noteAnswer` only for status 200. So requests that [time out in the browser's queue](browser-gets-time-out-in-its-queue.md) behind referrals do not count as slow,
and `Turns` neither narrows nor runs them again. Also, `not_held` has status 421, on which Chromium closes the connection and sends the request once more: 100 reads made 200 requests on about 100 connections.
The second request seems to join the end of the queue, which would explain why not even the first reads pass.

**Fix.** A reply with status 421 counts as an answer. And a browser gets at most 24 requests for one node whose replies have not begun, so a second request joins a short queue.
The others wait in the client, and their time runs, so reads for a silent node still fail together. Requests to a front, and those of Node.js, are not held back.

**Options.** Other refusals do not count. A node waits before `future_epoch`, so a crowd of such reads would narrow `Turns` on a quick link. The status of `not_held` is in a release, and stays.

**Cost.** The tester's 500 reads pass in 36 s, of which the first crowd takes 10 s. The bound of 24 also holds for a node behind a proxy with HTTP/2.

**Test.** "in Chromium, reads that wait behind referrals take turns" in `js/test/cluster.test.js`.
