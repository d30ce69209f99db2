# A node that missed no write is repaired beside one unread log, and goes bad if only a part of it comes back
State: fixed
Kind: lost data
Found by: reading the code

This is what is left of [the bug with two logs](repair-in-place-ends-no-unread-rows.md). It harms one copy, which a peer repairs. The shard is lost only if no peer has it, and the rest of the log stays unread.

**How it showed.** In a test of the store. One log had a put and its deletion. A start could read none of it, and the shard was repaired to the batch that it had.
The next start could read the put alone, and the page did not match its digest. With all of the log it was whole.

**Cause.** Beside a single unread file, such a repair takes no page for blind (`minds` in `node/store/blind.go`), though each sector can come back by itself.
By reading, a crash between a repair's rows and its `Void` leaves the same state beside two files, since those pages then look whole.

**Tried.** Blind pages beside one file too. The test then passes, but every start beside one bad log [copies whole shards into memory](one-unread-log-copies-whole-shards.md), which is far likelier.
In that bug's script, with no write missed, the node had 210 MiB resident in place of 107, its store grew by 140 MiB in place of 2, and the shard was not whole after 90 s.
A record that hides the unread stretches from the newest version on would need no copy. It changes the format, and was not tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). Nothing comes back into the store's own folder, which has zeros for those bytes for good.

**Test.** `TestARepairInPlaceStaysWholeIfAPartOfALogComesBack`.
