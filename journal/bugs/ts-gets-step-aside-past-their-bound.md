# After one failed read, a TypeScript client's calls of `get` for large values overload an idle node again
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** A client with one seed had read values of 1 MB. The seed restarted, and one read failed meanwhile. Once all was well, the client started 300 calls, and 186 and 192 failed with `fetch failed`.
The nodes had 512 MiB. [The manual](../../docs/browser-client.md) says that one honest, reachable node is enough.

**Cause.** `Turns` (`js/src/turns.ts`) [bounds reads by their size](ts-gets-overload-an-idle-cluster.md) only in its main line. The seed counts as away until it answers, so each read steps aside at once, where 384 may be under way
whatever their size. `weigh` counts an excess only in the main line too, so those that fail are not run again.

**Attempts that failed.** With the bound on both lines, and an excess counted over both, all 300 passed. But reads then [waited for a silent seed four at a time](ts-gets-queue-for-a-silent-seed.md), so that was undone.
Counting the excess over both lines, without the bound, left 182 of 300 failing. A bound needs each read to pick its node after its wait, and must give way to every kind of slow failure.

**Fix.** The bound is now [on each origin's requests](../bounded-reads.md#typescript), and a request steps aside only once it has itself met silence. All 300 pass.

**Tests.** "a crowd of calls takes turns" in `js/test/traffic.test.js`, which begins with a failed call.
