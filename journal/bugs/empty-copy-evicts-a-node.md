# An empty copy of a node, on the wrong machine, stops the real node for good
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownAnEmptyCopyDoesNotEndAHealthyNode`

**How it shows.** A machine with a new disk is sent its neighbour's first folder by mistake. Its empty node starts, and the neighbour's healthy node exits within two seconds, and stays down. So one lost disk costs two replicas.
`status` counts the node as up, and a minute later advises opening its ports. The copy was refilled, and no record was lost. That showed in 3 runs of 3. Once, `ready` on the wrong machine said that the node was ready, since it asks the recorded address.

**Cause.** The later boot always wins (`BootIs` in `internal/node/home`), even if it has no data, and the earlier one answers at the recorded address.

**What would fix it.** Of two sealers or archives, the one at the registered address goes on. A node could likewise ask that address before it says hello, and stop if another boot answers there with its key.
That must not hold up a node which cannot dial its own public address, or one that has moved. It was not tried.
