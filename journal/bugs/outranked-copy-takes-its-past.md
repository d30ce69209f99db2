# When unread steps come back, the copy that is behind goes with its pinned and past epochs
State: fixed
Kind: lost data
Found by: reading the code

It harms one node's past. An epoch is lost only if no peer has it.

**How it showed.** In a test of the store. A start could read none of a shard's files, and the shard was copied anew at batch 2. With the reads back, batch 2 was whole, and batch 1 was gone, though it was pinned.

**Cause.** A shard has one life at a time. `Open` keeps the one that has come furthest (`node/store/lives.go`), and deletes the other before it is told of any pin or of the window.
A fix must read past versions from a second life, and was not tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). The old copy stays in the folder that is set aside, and supplies the pin.

**Test.** `TestAPinOutlastsAnIncarnationThatBeganBesideIt`.
