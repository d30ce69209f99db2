# A false notice could give a node other ports for good
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In a test, a node's record of itself took the ports and the tenure that a notice named. A retired sealer can send one to a node that has missed its retirement.
After a restart the node would listen where nobody visits it, and no true notice had a tenure high enough to undo that.

**Cause.** `gate.learn` copied the whole of what it heard about its own process.

**Fix.** It takes only the host, which is all that `readdress` changes, and the next word replaces that.

**What is left.** By reading, a node that is told of a loopback host, and restarts before a present sealer has visited it, listens only there until it is started with `--bind`.

**Test.** `TestAFalseWordOnANodesAddressKeepsItsPortsAndIsUndone`.

**Cost.** None.
