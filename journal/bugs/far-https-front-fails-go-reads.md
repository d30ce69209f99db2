# A Go client that is a second's round trip from an HTTPS front can read nothing
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** With a round trip of 1.1 s, `get`, `range` and `put` all failed after 10 s with `context deadline exceeded`. On the front's plain port each passed, `get` in 3 s. An nginx with its built-in
protocols failed so at 750 ms too, and passed at 600. [The manual](../../docs/go-client.md#options) asks of a slow link only that a reply fits in `ReadTimeout`.

**Cause.** `Host.dial` (`internal/net/http1/host.go`) gives the connection and the TLS handshake together `dialTimeout`, which is 2 s whatever `ReadTimeout` says. They take two round trips, or three with TLS 1.2.

**Fix.** `dialTimeout` bounds only TCP's handshake. That of TLS is part of the first request, and has its time. A stream through an HTTPS proxy had the same limit, and now has `openTimeout`.

**Test.** `TestASlowTLSHandshakeHasTheTimeOfItsRequest`; none for the proxy. In the tester's script `get` now takes 5.6 s.

**Cost.** A front that accepts and then says nothing is waited for as one that stalls later is.
