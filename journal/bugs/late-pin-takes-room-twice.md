# A node that was down during an import and its pin stores the records twice, so on the advised disk it never becomes ready
State: open
Kind: broken promise
Found by: an independent tester of the store's fixes

**How it showed.** Its peers stored 450 MiB. It stored 650, stopped there for lack of room, and `ready` failed until `unpin`.

**Cause.** It came with [the copying of pins](../pins.md). A repair dates its rows by the newest cut, so `Store.Backfill` stores them again for an earlier pin. Only an empty replica avoids that, and only for its oldest pin.

**What is left.** No fix has been tried. A repair could go through every pin that it skips, oldest first. The copying stays, since before it the node never got the pin, and said nothing.

**Test.** The tester's script, among the known issues.
