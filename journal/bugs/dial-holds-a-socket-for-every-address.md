# A dial holds a socket for every silent address of a name
State: fixed
Kind: broken promise
Found by: an independent tester of the dialling

**How it showed.** With 500 readers of a front whose name had 20 silent addresses, a Go client held 9,450 descriptors. Before addresses were tried side by side it held 777.

**Cause.** `internal/net/dial` began another attempt every 200 ms, however many were open. A node also counted a whole dial as one of its files.

**Fix.** A dial holds at most three sockets, and a node counts each.

**Test.** `TestADialHoldsFewSockets`. Side by side in the tester's script, the client held 8,118 descriptors without the fix and 2,312 with it.

**Cost.** Behind three silent addresses, a fourth is tried only once the first has timed out: after 2 s, for clients and peers.
