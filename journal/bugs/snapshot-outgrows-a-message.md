# The sealers' snapshot of a very large registry could not be sent
State: fixed
Kind: hang
Found by: reading the code

**How it showed.** In a test of the transport, with the encoded ledger of 65,536 shards and 1,048,576 revocations. That is 68 MiB with bounds of 32 bytes, and 192 MiB with the longest keys, where the shards alone pass the limit.
It was not run on real processes.

**Cause.** A snapshot is one message, and the transport dropped any over 64 MiB. A sealer that was new, emptied or far behind would have waited for it for ever.

**Fix.** Between two sealers a message may take 1 GiB. It already travels in pieces, and a reader's memory grows only as they arrive. To and from nodes the limit is as it was.

**Cost.** A dishonest sealer can make another hold that much for a connection. Sending snapshots in parts would not avoid it, since the whole is restored at once.

**Test.** `TestASealerGetsTheSnapshotOfAFullRegistry`, and `TestNoMessageToOrFromANodeIsThatLong`.
