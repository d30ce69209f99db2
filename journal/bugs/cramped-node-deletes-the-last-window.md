# A node that was short of disk deleted the folder with the last copy of some epochs of the window
State: fixed
Kind: lost data
Found by: reading the code
Test: `TestTheLastCopyOfTheWindowOutlastsARepairBesideUnreadFiles`

**How it showed.** A node with 150 MiB free started into failing reads, and [set its store aside](../setting-aside.md). The other members had the newest cut, but lacked earlier epochs of the window. When the reads came back, no node had those. It showed in the simulator, and on real processes of 17d23150 with a disk of 150 MiB, but not with one of 1 GiB.

**Cause.** On such a disk a shard's files left the folder once two members held the shard, and its pins had two copies. Nothing asked about the window. A folder whose log of edits could not be read was emptied with only one copy of a pin elsewhere.

**Fix.** The node also asks the leader which epochs of the window are scarce, and keeps those shards' files. It empties a folder only if none of its shards needs it.

**Cost.** If those epochs are lost everywhere, a repair that needs the room waits until they leave the window.
