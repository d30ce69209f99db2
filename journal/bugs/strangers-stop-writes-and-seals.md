# Strangers on a node's write port, or on any peer port, could stop writes and seals
State: fixed
Kind: security
Found by: reading the code, and then floods of a local cluster

**How it showed.** Three nodes and three sealers, with `--cores 1` and 256 MiB each, shared two cores. A flooder on two others kept so many connections going to each node, or each sealer, while eight new
processes ran one `put` each, with 15 s to finish. Each row is one run. With *restart*, two of the flooded processes were restarted meanwhile.

| Port | Flood | Before | After: the slowest of eight |
|---|---|---|---|
| Write | 100, each with a chain of 100 P-521 certificates | All failed | 1.5 s |
| Write | 200 hellos that offer only P-521 | 3 failed | 2.4 s |
| Write | 2,000 bodies that never end | 4 failed | 5.1 s |
| Write | 200 streams of empty HTTP/2 frames | All failed | 1.5 s |
| Node's peer | 100 such chains | All failed, and the node was not ready 90 s later | 1.9 s |
| Sealer's peer | 100 such chains | All failed, and 1 epoch was sealed in 22 s | 1.5 s |
| Write | 3,000 silent; 200 hellos | 1.9 s; 3.8 s | 2.9 s; 2.5 s |
| Write | 500 writes without a certificate | 1.8 s | 1.5 s |
| Sealer's peer | 300 hellos that claim to be a sealer's | 4.1 s | 1.6 s |
| Node's peer | 3,000 silent, restart | Not run | 3.0 s |
| Sealer's peer | 3,000 silent; 1,000 stalled hellos; 1,000 unfinished visits; restart | Not run | 3.8 s; 4.2 s; 5.6 s |
| Write; node's peer | 4,000 bodies; 4,000 stalled hellos, restart; from another address | Not run | 1.9 s; 3.8 s |
| Write; sealer's peer | 2,000 hellos; 2,000 stalled, restart; from 2,000 addresses | Not run | 1.9 s; 5.7 s |

All but the last two rows came from the honest clients' own address. Most were measured before known addresses were put first. The finished fix met the last row, the chains, the 2,000 bodies,
the empty frames, the nodes' silent crowd and the visits again, and no `put` failed or took longer than 3.4 s, apart from the last row's. Bad signatures on writes need a credential, since none is
checked before the certificate, and were not tried. A request to join is checked only if its key is P-256.

**Cause.** A stranger's connection was charged for memory and files, and not for cores. `x509.Verify` tries each offered issuer, up to 100, with keys that the stranger chose. Nothing paced handshakes on the write port, nor those
that named themselves a sealer's, nor what followed one. And a full write port closed a publisher's handshake for each new stranger.

**Fix.** `conns.ServeTLS` serves all three kinds of port.

- A chain has at most three certificates, and only the authority's are tried as issuers. Key exchange is by X25519, with or without ML-KEM, or P-256.
- Each handshake takes a turn in a `Line`, which gives 600 a second for each core. So does each KiB that a stranger sends afterwards, in another line. A revoked publisher is a stranger.
- Turns go round the addresses, with a /64 as one. Those that have shown a credential before each count as much as all others together.
- A handshake is safe for 250 ms. Sockets wait for room in a lobby, which is as fair, and closes a crowd's newest when the files run out. Crowds and unknown addresses are closed first.
- For a publisher's body, what strangers hold counts as room.

Limits for each address [were rejected](../connections.md), and these are not limits: one address may have the whole port while nobody else wants it. Equal turns alone were tried first, and 5 of 8 writes failed
beside 2,000 addresses, since a publisher needs several connections.

**Limits.** Before its handshake nothing but its address tells a publisher from a stranger. So a new connection waits with the flood if it shares the flood's address, or if it comes from a new one
and the flood has thousands. Past the port's files, such a flood fills the kernel's queue, and all new connections take their chance there. Open ones go on. A process forgets the known addresses
when it restarts, and a connection that was open before its revocation is not paced. A flood that fills the link is out of reach.

**Test.** `conns/tls_test.go`, `TestHandshakesArePacedUnderEitherName`, `TestWhatAServerRefusesOfAClient` and `TestOnlyAPublisherInGoodStandingIsNoStranger`. The floods are timed, and are not kept.

**Cost.** A port takes 600 handshakes a second for each core, honest ones too. Anonymous reads on the write port may send 600 KiB a second for each core; the public port is not paced. A publisher's bytes cost one more atomic load for each read.
With 1,000 publishers at 500 writes a second, p99 was 2.38 s and the servers took 11.1 CPU-seconds, before and after.
