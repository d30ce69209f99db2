# While DNS is down, `status` and forwarded reads fail, and so does failover
State: fixed
Kind: broken promise
Found by: an independent tester of fronts and hosts

**How it showed.** Five machines had names, and kept their addresses. After 45 s without a resolver, `status` and `audit` failed, and so did 3 of 8 reads with `forward=1`.
Once one node was off, 10 to 23 of 128 writes were refused, though [its shards should get new primaries](../../docs/faults.md).

**Cause.** Idle connections are closed, and every new one needed a lookup. `internal/net/dial` kept no old answer on purpose, since
[a client once stayed with whoever had a name's old address](go-client-stays-at-a-names-old-address.md).

**Options.** None but the last was built.

| Option | Why it is not enough |
|---|---|
| Keep connections open | A failover needs new ones, and so does a restart |
| Dial the last answer when a lookup fails | A silent resolver fails only after 10 s or more. A name that was never dialled has no answer. The earlier bug returns |
| Every process looks up every host | With 30,000 nodes that is 900 million lookups, and nodes fetch the map only in part |
| Put addresses in the ledger beside the names | It changes a stored format, and every pod's restart becomes an amendment |
| The last answer, lookups ahead of need, a file, and a question to the sealers | Chosen |

**Fix.** The last answer stands in once a lookup has failed or has taken a second, and after 50 ms if the one before it failed too. "No such host" counts as a failure, since a
public resolver that takes over says that of every private name. A connection that was made so is closed when the name's next answer lacks its address. The guard against private addresses sees these addresses like any others.

A process looks up the peers that it is told of, a sealer every host, and a client the nodes of its map. Servers keep the answers in `addresses.json`.
One that has no answer, or one that fails, asks the sealers, at most every 5 s for each name. They answer from memory, and a loopback address is taken only from a sealer that is itself reached at one.
The TypeScript clients keep last answers too. A reader there has no map, so it has a node forward instead.

**Test.** `TestAnOutageOfDNSStopsNothing` restarts every process during the outage, and then loses a machine under a client that has run all along.
`internal/net/dial/book_test.go` and `js/test/names.test.js` test the parts. The tester's script passes.

**Cost.** In the background a node or Go client makes one lookup every 30 s at most, and a sealer ten a second at most, once their names have answers. A dial to a name that was withdrawn now tries its last address, and so may take the 2 s of a dead machine.
When a resolver falls silent, the first dials to each name wait one second, which is longer than the probe before a redirect. A client that starts during the outage still fails.
