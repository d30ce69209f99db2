# In a browser 200 ms from a seed that lacks the shard, all of 500 calls of `get` at once fail
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Chromium read from five sound nodes through one seed, which referred it to the shard's holders. In two runs of two, all 500 reads ended with `no reply within 10000 ms`. 100 reads passed,
and so did 500 at 50 ms. [The manual](../../docs/browser-client.md) says that one honest node is enough, and that `get` goes on with fewer at once if a reply waits behind others.

**Cause.** `Connection.send` (`js/src/http.ts`) calls `noteAnswer` only for status 200. So requests that [time out in the browser's queue](browser-gets-time-out-in-its-queue.md) behind referrals do not count as slow,
and `Turns` neither narrows nor runs them again. Also, `not_held` has status 421, on which Chromium closes the connection and sends the request once more: 100 reads made 200 requests on about 100 connections.
The second request seems to join the end of the queue, which would explain why not even the first reads pass.

**An attempt that failed.** A reply with status 421 counted as an answer, and a browser got at most 24 requests for one node whose replies had not begun. The 500 reads then passed in 36 s.
But reads for a silent shard narrowed `Turns` too, and [held up all others](browser-gets-wait-behind-a-silent-shard.md). That hang was worse, so both changes were undone.
A fix needs a narrowed `Turns` to tell a silent holder from a slow link. The status of `not_held` is in a release, and stays.

**Fix.** Requests now [take turns at each origin](../bounded-reads.md#typescript), and their time starts with the turn. Those that wait for a silent node fail together. The 500 reads pass in 36 s.

**Tests.** "a crowd of calls takes turns" and "a crowd of calls for a silent node fails together" in `js/test/traffic.test.js`.
