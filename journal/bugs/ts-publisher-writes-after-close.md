# The Node.js publisher sent a write after `close()`, if its connection was still being made
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Packets to the write port were being lost when `close()` was called. The connection was made 2 s later, the write left, and the record was in the registry. The call ended `unknown`.
[The manual](../../docs/publishers.md) says that `close` ends the writes under way. Before 32ee097 the call ended at once as `refused`, and nothing was written.

**Cause.** `ResettableAgent.createConnection` (`js/src/primaries.ts`) now gives the agent a socket only once it has connected, so `agent.destroy()` misses one that has not. `post` looks at `closed` only at its start.

**Fix.** The agent keeps the sockets that are connecting, and `destroy` ends them too.

**Test.** "close ends a write whose connection is being made" in `js/test/outcomes.test.js`. With the tester's script the put ends at once as `refused`, and nothing is written.
