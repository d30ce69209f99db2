# With every sealer down, a client cannot read from nodes that have restarted since its last read
State: open
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** After a rolling restart and the loss of all three sealers, a new client read and an earlier one got `unavailable`. With one sealer up, both read.

**Cause.** A client needs a consistency proof from its last root. A node makes those from the last 2,048 to 4,096 roots of its present boot, and asks a sealer for the rest.

**What is left.** No fix has been tried. Nodes would have to store the root log's hashes. A client that went without the proof would give up its guard against a rewritten log.

**Test.** The tester's script, among the known issues.
