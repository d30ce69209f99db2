# While the first of two name servers is silent, the Node.js publisher can write nothing
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** The nodes of a sound cluster had host names. The first name server in `resolv.conf` was silent, and the second answered at once, so a lookup took 5 s. `publisher.client` read a key in 10 s.
With a `patienceMs` of a minute, `put` was refused as `unreachable` after 66 s, in four runs of four. [The manual](../../docs/browser-client.md) says that one honest, reachable node is enough.

**Cause.** `HANDSHAKE_TIMEOUT_MS` (`js/src/primaries.ts`) is 4 s, and covers the lookup too, so each attempt ends with `no handshake within 4000 ms`. Later the map did not come within 10 s either,
probably because the lookups of abandoned requests still held Node.js's threads. [The Go client has the like](silent-name-server-fails-go-calls.md).

**Fix.** The agent alone times a connection: TCP and TLS have 4 s from the end of the lookup. A request's time runs from when it has its connection. Connections to one name share a lookup.

**Test.** "a lookup may take longer than a handshake, and connections share it" in `js/test/routing.test.js`. In the tester's script the write is sealed in 17 s.

**Cost.** An attempt waits for as long as the system's resolver does.
