# A false notice could give a node other ports for good
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In a test, a node's record of itself took the ports and the tenure that a notice named. A retired sealer can send one to a node that has missed its retirement.
After a restart the node would listen where nobody visits it, and no true notice had a tenure high enough to undo that.

**Cause.** `gate.learn` copied the whole of what it heard about its own process.

**Fix.** It takes only the host, which is all that `readdress` changes, and the next word replaces that.

A loopback host would still have left it listening only there after a restart. So it moves to one only if a sealer has one too.

**Test.** `TestAFalseWordOnANodesAddressKeepsItsPortsAndIsUndone` and `TestNoWordLeavesANodeListeningWhereNoSealerCanReachIt`.

**Cost.** None.
