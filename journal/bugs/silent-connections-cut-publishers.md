# A few silent connections made a write port that was short of files cut a fifth of its publishers in mid-write
State: fixed
Kind: broken promise
Found by: an independent tester of the ports

**How it showed.** With a limit of 1,024 files a write port has 256 places. 230 publishers kept writing, each on one connection. Another address opened 60 connections and sent nothing.
The node cut 47 publishers, each of which had a write under way and never learnt its outcome. Before 5c19657 it cut none. The threat model says that open connections go on in a flood.

**Cause.** Once any connection has had to wait for room, `Port.makeRoom` (`internal/net/conns/conns.go`) leaves a quarter of the places to the lobby, and closes connections until the rest fit.
After the strangers it goes on to trusted ones that are in use. It takes a port whose files run out before its memory, and publishers that hold over about 72% of them.

**Fix.** The lobby gets a quarter of the places that no trusted connection holds. In the tester's script no publisher is cut.

**Test.** `TestTheLobbyTakesNoPlaceFromATrustedConnection`.

**Cost.** Where publishers hold nearly all of a port's files, the lobby is small, and more new connections wait in the kernel's queue.
