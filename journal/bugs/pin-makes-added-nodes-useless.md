# With a pin, added nodes do not end `memory_full`
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestAFormerHolderGoesOnceTheMembersHaveItsPin`, which is expected to fail

**How it shows.** Three nodes had outgrown their memory, and one epoch was pinned. A fourth joined and took 11 replicas. All puts were refused for the 85 s watched, and sealed 3 s after `unpin`. bcc03b26 does the same.

**Cause.** The ledger releases a former holder only once no pin is older than its leaving, however many members have copied that pin. So the node goes on counting the shard against its memory.

**Why it is open.** No fix was tried. The leader already counts a pin's copies before it proposes a release, so the ledger's own rule could go in format 5.
But that rule also keeps the holders of a range's past across splits and merges, and a mistake there loses a pin for good.

While an only archive is down, a node that has restarted [also keeps a shard for a later pin](later-pin-keeps-the-hold.md), until the hold expires.
