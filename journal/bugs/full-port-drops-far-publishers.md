# A write port that was full of idle connections closed those of distant publishers instead
State: fixed
Kind: broken promise
Found by: an independent tester of the ports

**How it showed.** 700 publishers wrote once to a node with 256 MiB, and kept their connections. 35 s later 300 others wrote once each, 50 a second, from addresses of their own, over a link with a round trip of 300 ms.
The node closed about 245 of them in the handshake, and 231 at 15 a second. No stranger took part. Before 5c19657 all 300 writes were sealed. The manual says that a full port closes its longest idle connections.

**Cause.** `Port.rank` (`internal/net/conns/conns.go`) puts a handshake from a new address, or from one with over 32 under way, before every trusted connection, however long that has been idle. `makeRoom` stops at
a handshake that is within its grace, and does not go on to the idle ones behind it. So each time the port fills, `Admit` waits until the handshakes have been silent for 250 ms, which is less than their round trip, and closes them.

**Fix.** A trusted connection that is idle ranks with the first to be closed, oldest first. Our first try took 20 s for idle, and failed the script: a publisher's connection already counts as used for 30 s after its last byte.
It is now 3 s after that, and all 300 writes are sealed.

**Test.** `TestAnIdleConnectionMakesRoomBeforeAHandshake`.

**Cost.** A flood closes connections that have been silent for 33 s, and their publishers connect again.
