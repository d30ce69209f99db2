# A node was not followed while something at its old address took connections
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAMuteOldAddressHoldsANodeOnlyForAFewTrials`

**How it showed.** A volunteer's old address went to a host that accepted connections and closed them. Two minutes later the node was still recorded there, though it answered at its new address.

**Cause.** Such a failure looks like an overloaded node's, and `follow` gave it the benefit of that doubt without end.

**Fix.** The node is moved after three trials in a row in which the new address proves its key, and the old one fails before and after. That took 16 s.

**Cost.** A node with two addresses can be moved if only its recorded one is jammed for that long. It has then answered at the other.
