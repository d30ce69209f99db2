# After one failed read, a TypeScript client's calls of `get` for large values overloaded an idle node again
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** A client with one seed had read values of 1 MB. The seed restarted, and one read failed meanwhile. Once all was well, the client started 300 calls, and 186 and 192 failed with `fetch failed`.
The nodes had 512 MiB. [The manual](../../docs/browser-client.md) says that one honest, reachable node is enough.

**Cause.** `Turns` (`js/src/turns.ts`) [bounds reads by their size](ts-gets-overload-an-idle-cluster.md) only in its main line. The seed counts as away until it answers, so each read steps aside at once, where 384 may be under way
whatever their size. `weigh` counts an excess only in the main line too, so those that fail are not run again.

**Fix.** The bound holds for each line, and an excess is counted over both. Reads now wait longer aside, so `Nodes.ask` does not count that wait against a call's rounds, or its patience for witnesses.
Once a read aside gets no reply, that line's bound is lifted until the next proof comes. Otherwise reads for a silent node would run out of time four at once.

**Cost.** While values are large, reads for a silent node may take twice as long to fail.

**Test.** "reads of large values from a seed that was away" in `js/test/cluster.test.js`. The tester's script and its control pass.
