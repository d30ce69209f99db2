# While the first of two name servers is silent, the Go client's calls fail
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** The nodes of a sound cluster had host names. The first name server in `resolv.conf` was silent, and the second answered at once. curl read a key in 5 s. Of `get`, `root`, `range` and `put`,
two failed in each of two runs, after 7 to 10 s, with `dial tcp: lookup a.test: i/o timeout`. [The manual](../../docs/go-client.md#options) asks of a slow link only that a reply fits in `ReadTimeout`.

**Cause.** `Limits.DialTimeout` is said to bound the TCP handshake alone, [since TLS left it](far-https-front-fails-go-reads.md). But `Host.dial` (`internal/net/http1/host.go`) and `newStreamDialer` (`client/stream.go`) pass its 2 s to
`net.Dialer`, where they cover the lookup too, whatever `ReadTimeout` says. The resolver turns to the second server after 5 s. The calls that passed probably had dials that overlapped, and so kept one lookup alive.
[Nodes dial each other so too](silent-name-server-keeps-a-machine-out.md).

**Fix.** The same as between nodes, for reads, streams and proxies. The first lookup of a name still counts toward `ReadTimeout`.

**Test.** The same too. In the tester's script all four commands pass, `put` in 7 s.
