# The Go client never reaches a name's second address while the first is silent
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** A reader's config had one name, with the addresses of all three machines, as its seed or as its front. The machine at the first address was cut off. curl read a key in 5 s,
and `get` failed after 10 s with `i/o timeout`. At times the error named the second address, which was sound. [The manual](../../docs/go-client.md#reads) says that the client asks another node if one fails.
The name server kept its order. One that rotates the addresses was not tried.

**Cause.** `net.Dialer` tries the addresses of one family in turn, and gives each at least 2 s. That is all of `dialTimeout` (`client/node.go`), so the second gets no time, and each new dial
(`Host.dial` in `internal/net/http1/host.go`) starts with the first again. By the code the same holds for a proxy's name, for write streams, and for `connectTimeout` between peers.

**Fix.** `internal/net/dial` gives each address the whole limit, and tries the next beside it after 200 ms. The first to accept is kept.

**Test.** `TestASilentAddressDoesNotHideTheNext`. The tester's script passes.

**Cost.** A dial holds a socket for each silent address that it is trying, [up to three](dial-holds-a-socket-for-every-address.md).
