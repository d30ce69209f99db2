# On a full disk, an unread mark that a shard once left can still end its idle copy
State: fixed
Kind: lost data
Found by: reading the code

This is what is left of [the bug with an unread mark](unread-drop-ends-a-later-copy.md). It harms one copy. The shard is lost only if no peer has it.

**How it showed.** In a test of the store. A shard was dropped. A start on a full disk could not read that, and loaded the shard whole. With the read back, the shard was gone. With room it stayed.

**Cause.** `resume` (`node/store/doubt.go`) appends the last step again to outrank the mark. Without room it goes on, and does not try again.
Failing instead would keep a full node from serving any shard beside unread steps. A fix must serve the copy without counting it, and was not tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). The unread mark leaves the store's own folder, which takes no room.

**Test.** `TestAnIdleCopyOnAFullDiskOutlastsAnUnreadDrop`.
