# A node whose shards had outgrown its memory copied no pins
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In the simulation, with three outgrown nodes and two pins. A node with a new disk fetched the oldest pin and the newest cut, and never the second pin. Each new disk would have taken one more copy.

**Cause.** `tickPins` allowed no copy on such a node, as on one that is short of disk. But a pin's rows are on the disk, and add nothing to what `weigh` counts. Nodes of one size are outgrown together, and stay so.

**Fix.** The condition is gone.

**Test.** `TestAnOutgrownNodeCopiesItsPins`.

**Cost.** One copy at a time takes the memory of a repair, which such a node already makes.
