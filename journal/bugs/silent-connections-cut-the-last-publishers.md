# Silent connections still cut a few publishers in mid-write, if publishers hold 97% of a write port
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** The script of [the earlier bug](silent-connections-cut-publishers.md), with 250 publishers in a port of 256 places where it had 230. Sixty connections that sent nothing
made the node cut five publishers, each with a write under way.

**Cause.** `Port.makeRoom` (`internal/net/conns/conns.go`) closes connections until `fits(1)`, which wants one place in 32 spare beyond the newcomer's. When the strangers are gone
it goes on to trusted connections that are in use, although the newcomer already fits.

**Fix.** It closes a trusted connection that is in use only if the newcomer does not fit otherwise.

**Test.** `TestNoWriteIsCutForRoomToSpare`, with up to 255 publishers, and also with strangers from a publisher's address. The tester's script and its control pass.

**Cost.** A port that publishers nearly fill searches its connections for each newcomer, where it did so for one in eight or more.
