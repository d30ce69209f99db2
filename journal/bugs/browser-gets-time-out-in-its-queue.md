# In a browser 200 ms from its front, nine in ten of 1,000 calls of `get` at once fail
State: open
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Chromium read through the shipped nginx front, on a sound cluster and a link with no limit of speed. 896 and 962 of 1,000 reads ended with `no reply within 10000 ms`, after over 70 s.
This is what is left of [an earlier bug](browser-fails-many-gets.md), whose test has no latency.

**Cause.** `Turns` (`js/src/turns.ts`) lets 512 reads go at once. Over HTTP/1.1 a browser sends six at a time to an origin, and the wait for one of those counts against `timeoutMs` (`Connection.send`).
By that sum the queue is longer than 10 s from a round trip of about 120 ms. A request that times out there is no `SlowReplyError`, so `Turns` does not narrow, and the next attempt joins the same queue.

**Test.** The tester's script, among the known issues. In the control the page keeps 50 reads under way, and all pass in 52 s.
