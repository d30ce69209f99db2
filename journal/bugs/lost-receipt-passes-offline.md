# Offline, an old config passes the receipt of a lost epoch unmarked
State: limit
Kind: wrong answer
Found by: reading the manual, which states it

**How it showed.** After a recovery, `verify` with the old `reader.json` accepts a receipt of an epoch that was undone, and does not call it lost.

**Cause.** The hand-over is in neither the receipt nor the config.

**Why nothing can fix it.** An offline check is a function of the receipt, the config and the clock. Take two worlds that are the same until the receipt is saved. In one the registry runs on, and in the other it is recovered from a backup that lacks that epoch. The check has the same inputs in both, so it gives the same answer. In the first it must accept the receipt, and may not call it lost.

The receipt's claim stays true in both: the sealers signed that root, and the record was under it. Only the news of the hand-over can add that it was undone.

| Attempt | Why it fails |
|---|---|
| Let receipts expire | Receipts of every release must verify for ever, and a lost one would still pass until then |
| Give receipts only for epochs that are backed up | Every read would wait for the archive, and a bucket can lose its newest objects too |
| Have `verify` ask the nodes | It is promised to work without a network, and would tell them what is checked. Whoever can keep the nodes from answering gets the same result |

**What a user can do.** `shardroot root --epoch E` fails for a lost epoch. A client that has read any root of the recovered registry marks the receipt, as does the new `reader.json`.
