# The Node.js publisher crashes its process when it reaches a node at the second address of its name
State: fixed
Kind: crash
Found by: an independent tester of the clients' fixes

**How it shows.** Three machines have names with an IPv6 and an IPv4 address, and their nodes listen on the second. The command line writes, and `publisher.client` reads.
The first `publisher.put` ends Node.js 20.20 with a segmentation fault, which no caller can catch. With one address for each name it is sealed, as it was with both before
[the fix for shared slow links](ts-large-values-share-a-slow-uplink.md). A dead node, whose addresses all refuse, does no harm.

**Cause.** `ResettableAgent.createConnection` (`js/src/primaries.ts`) wraps a socket in TLS while it is still connecting. When Node.js goes on to the next address it gives that socket a new
handle and closes the old one, on which the TLS socket then starts its handshake. By default it also goes on when the first address takes over 250 ms.

**Fix.** The agent wraps a socket only once it has connected, and gives up one that has not within the handshake's 4 s.

**Test.** "a primary is reached at its name's second address" in `js/test/patience.test.js`, which ended with SIGSEGV before. The tester's script and its control pass.

**Cost.** A connection that is still being made when the publisher closes can keep the process for up to 4 s.
