# 256 readers took an archive to eleven times its budget
State: fixed
Kind: broken promise
Found by: a developer (a model), in [a long run at the least budgets](../least-budgets.md)

**How it showed.** An archive of 8,192 shards had 128 MiB. It used all of that just to follow. With 256 connections that asked for random keys at past epochs, it reached 1,509 MiB and answered none of them.

**Causes.** A read decodes the layout and the openings of all shards to find its own, which takes megabytes. Only the proof that came afterwards needed a turn.
Nothing compared the budget with the number of shards. And in a program that is built with cgo, Pebble's caches lie outside Go's heap, and were not taken off the collector's limit.

**Fix.** Finding a shard needs a turn too, and so does an answer to another archive. One list of all commitments is made at a time. Pebble's part comes off the limit.
A new archive refuses a budget that is too small for its shards, and names one: 256 MiB for 8,192. With that, the same flood took it to 204 MiB.

**Tests.** `TestAReadNeedsATurnToFindItsShard` and `TestOnlyANewArchiveStopsForASmallBudget`.

**Cost.** A read that gets no turn in a second is refused with `overloaded`. Speed is not measured.
