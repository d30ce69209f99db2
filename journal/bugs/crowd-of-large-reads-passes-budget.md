# A thousand readers of many keys took a node or an archive to twice its budget
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestClosedConnectionsCountUntilTheirRequestsEnd`, `TestABatchCountsItsScratchMemoryBeforeItWaits`, `TestALongReplyStaysCountedWhenItLeavesTheShortWay`

**How it showed.** 1,000 connections each asked `/v1/keys` for 64 values of 1 MiB. With 128 MiB, a node reached 170 to 307, and an archive 142 to 224.

**Causes.** The values were a small part of it. They made the line for a turn long, and those who waited in it were not counted.

| Cause | Fix |
|---|---|
| A full port closed a connection and gave its room to the next at once, while its request went on waiting. About 1,900 were served where 340 fit | It counts until its goroutine lets it go, and its context ends. The port accepts nobody while such connections hold an eighth of its memory |
| A waiting batch held about 70 KB of scratch memory, and was counted for 12. That was 135 MB of a heap of 238. A read of one key could get the same memory from the pool | A batch takes it from the replies' allowance first. The pool is kept by size |
| A long reply that left the HTTP shortcut was uncounted until it had been encoded | It keeps what it holds |
| Replies and an archive's proofs grew by appending | They are made at their size |
| With cgo, glibc may keep the large blocks that Pebble frees | Its threshold for mapping a block is fixed. This part was not measured by itself |

The tester's case now peaks at 119 MiB on a node, and 128 on an archive, in one run each. Five seconds each of 1,000 readers of keys, ranges and batches in JSON peaked at 108 to 128.
[Other options](../closed-connections.md) were weighed.

Few of such a crowd are answered, as before: 19 by the node in 20 s, and 991 by the archive. The rest are refused or closed.

**Cost.** New connections to an overfull port wait until closed ones have ended, which for a turn takes up to a second. A node of 128 MiB lets about 95 batches of 64 keys wait, and refuses more as `overloaded`.
