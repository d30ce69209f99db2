# In a browser 200 ms from its front, nine in ten of 1,000 calls of `get` at once failed
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Chromium read through the shipped nginx front, on a sound cluster and a link with no limit of speed. 896 and 962 of 1,000 reads ended with `no reply within 10000 ms`, after over 70 s.
This is what is left of [an earlier bug](browser-fails-many-gets.md), whose test has no latency.

**Cause.** `Turns` (`js/src/turns.ts`) lets 512 reads go at once. Over HTTP/1.1 a browser sends six at a time to an origin, and the wait for one of those counts against `timeoutMs` (`Connection.send`).
By that sum the queue is longer than 10 s from a round trip of about 120 ms. A request that times out there is no `SlowReplyError`, so `Turns` does not narrow, and the next attempt joins the same queue.

**Fix.** A browser does not say that a request waits. So one that runs out of time counts as slow if earlier ones to its origin were still being answered after half of its time (`noteAnswer` in `js/src/http.ts`).
`Turns` then narrows, and runs it again. It also runs again a read that got no reply while it narrowed for others.

**Cost.** The tester's 1,000 reads all pass, in 143 to 148 s, where 50 at a time take 52 s. The first crowd takes 40 s to run out of time.
Then 166 are under way, and 8 end each second. The likely reason is that a read which waits for over an epoch fetches a root too.

**Test.** "reads that run out of time in a queue take turns" in `js/test/cluster.test.js`.
