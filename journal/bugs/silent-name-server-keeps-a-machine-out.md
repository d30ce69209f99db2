# While the first of two name servers is silent, a machine that restarts does not rejoin
State: fixed
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** Three machines had host names, [as the manual advises](../../docs/membership.md) where addresses may change. The first name server in `resolv.conf` went silent and the second answered at once,
so a lookup took the resolver's usual 5 s. One machine's `serve` was restarted, and in two runs of two was not ready after 90 s. Its node logged `dial tcp: lookup a.test: i/o timeout` for each sealer.
It was ready 6 s after the name server came back. A restart [should need no operator](../../docs/faults.md).

**Cause.** `Transport.dial` (`internal/net/transport/dial.go`) gives `net.Dialer` a `Timeout` of `connectTimeout`, 2 s, which is meant for two SYNs. It covers the lookup too. That is canceled before the resolver turns to the
second server, and the next dial starts with the first again. The machine's sealer did get through, probably because Go shares one lookup among dials that overlap. `visit.go` has the same limit, and `reachTimeout` is 3 s.

**Fix.** Peers, visits, probes, forwarded reads, witnesses and the Go client all dial through `internal/net/dial`, whose limit bounds each handshake alone. A lookup runs to its end even if its dial has given up.
Its answer [stands for a short time](go-client-stays-at-a-names-old-address.md). So a caller with less time than a lookup takes, such as the 500 ms probe before a redirect, gets through on a later try.
A literal address is dialled as before.

**Test.** `TestALookupMayOutlastTheTimeout` and `TestAnImpatientCallerGetsThroughLater`. In the tester's script the machine is ready after 6 s.

**Cost.** While lookups are slow, a dial to a dead machine's name fails only once its lookup has ended.
