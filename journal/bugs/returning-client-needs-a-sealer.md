# With every sealer down, a client could not read from nodes that had restarted since its last read
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** After a rolling restart and the loss of all three sealers, a new client read and an earlier one got `unavailable`. With one sealer up, both read.

**Cause.** A client needs a consistency proof from its last root. A node made those from the last 2,048 to 4,096 roots of its present boot, and asked a sealer for the rest.

**Fix.** A node keeps the log's tiles in `data/past`, [beside the openings](no-reads-without-the-map.md): those of the last 1,048,576 epochs, and those over each pin. It makes them from the
roots that it is sent, and fetches from a sealer only the tiles of a time that it missed. They are read through `tlog.TileHashReader`, which checks each against the newest signed root.
A tile that fails is fetched again, and is not deleted meanwhile, since the failure does not say which of several tiles is wrong.

**Limit.** A proof from an epoch needs that epoch's own hash, so no bounded disk covers every client. One that has been away for over 24 days, at the default interval, still needs
one sealer. A client that went without the proof would give up its guard against a rewritten log.

**Test.** `TestConsistencyWithoutSealers`, with a gap, a pin, and damage to each tile in turn. The tester's script and its control pass.

**Cost.** Up to 32 MiB of disk in 4,100 files, which are read once after each start, and one write of up to 8 KiB in each epoch. All nodes together fetch at most 50 tiles a second, each with the few that check it.
