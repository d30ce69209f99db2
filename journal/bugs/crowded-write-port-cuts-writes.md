# A write port with more busy connections than places cuts writes off, and keeps newcomers waiting
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestMoreWritersThanPlacesTakeTurns`, `TestACrowdOfConnectionsTakesTurns`

**How it showed.** 1,200 writers, each with its own connection of HTTP/1 from one address, put small records to a node of 256 MiB. A third of the PUTs end with a closed connection, so their outcome is unknown,
and a new handshake from that address waits over 5 s. With 300 writers none fails. Every outcome that was read back was right. The tester saw the same in bcc03b26.

**Cause.** The port's connections may hold an eighth of the budget. When it is full, each new one closes the longest unused, and here that always awaits a seal.
A handshake under way ranks before those, and has its grace, so `Port.Admit` sleeps 20 ms for nearly every connection. That sleep makes the queue, but also slows the closing of others.

**What was tried.** A shorter sleep, which is about what waking at the end of a handshake would do. It trades the wait for more lost writes, so it was left out. Each row is one run of 18 s on three shared cores.

| Writers | Sleep | Sealed | Connection closed | Slowest handshake |
|---|---|---|---|---|
| 1,200 | 20 ms | 4,284 | 2,426 | 5.3 s |
| 1,200 | 1 ms | 3,020 | 6,704 | 0.6 s |
| 300 | 20 ms | 2,830 | 0 | 0.02 s |

**Fix.** A newcomer waits rather than close a busy connection, and meanwhile others end with their replies. While no root is sealed it [still gets in](waiting-writes-shut-the-write-port.md),
since a write that has waited 4 s is then answered as `unknown`. The read port had the same fault. [The journal](../connections.md#crowds-take-turns) has the design and the figures.
