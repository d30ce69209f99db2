# An honest primary lost shards for offers that were late everywhere
State: fixed
Kind: broken promise
Found by: a model, with the recovery benchmark

**How it showed.** In two runs of the mixed load after a restart, on a machine of which the host took half, the leading sealer banned a node from two or three shards for "failing to offer a transaction".
The second run printed counts, and in the epoch of its ban no shard's offers had been in time.

**Cause.** Each epoch without an appealed part's offer counted against its primary, whatever the other nodes had managed.

**Fix.** A seal that the shard has missed does not count if two other nodes, and a quarter of those with parts, missed it too. Each must also say itself that it has lately been late,
since a publisher could make a node seem so with parts that were decided long ago. A primary that offers other parts in time is blamed as before.

**Test.** `TestR22APrimaryIsNotBlamedForSealsThatOthersMissedToo`.

**Cost.** One more bit in a node's backlog, in format 5. A censor that withholds all of a shard's offers keeps it for as long as many nodes are late in most epochs.
