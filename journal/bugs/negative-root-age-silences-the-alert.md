# A restarted node reported a root age of -9.2e9 s, which silenced the alert
State: fixed
Kind: wrong answer
Found by: a run on many machines
Test: `TestANodeThatKnowsItsRootOnlyFromPeersReportsNoAge`

**Cause.** A node that starts while no sealer is up takes its root from its peers, and has no time of day from the sealers. The metric subtracted the root's date from the zero time.
The alert takes the least age of all nodes, so one such node hid that sealing had stopped.

**Fix.** The age is +Inf until a sealer has given the node a root, and the clock's error is NaN. The node's own clock would give a finite age, but one that is behind would silence the alert again.
