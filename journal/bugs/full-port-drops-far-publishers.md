# A write port that is full of idle connections closes those of distant publishers instead
State: open
Kind: broken promise
Found by: an independent tester of the ports

**How it showed.** 700 publishers wrote once to a node with 256 MiB, and kept their connections. 35 s later 300 others wrote once each, 50 a second, from addresses of their own, over a link with a round trip of 300 ms.
The node closed about 245 of them in the handshake, and 231 at 15 a second. No stranger took part. Before 5c19657 all 300 writes were sealed. The manual says that a full port closes its longest idle connections.

**Cause.** `Port.rank` (`internal/net/conns/conns.go`) puts a handshake from a new address, or from one with over 32 under way, before every trusted connection, however long that has been idle. `makeRoom` stops at
a handshake that is within its grace, and does not go on to the idle ones behind it. So each time the port fills, `Admit` waits until the handshakes have been silent for 250 ms, which is less than their round trip, and closes them.

**Test.** The tester's script, among the known issues. The control has no idle connections.
