# Scattered deletes freed no room, so a full registry went on refusing puts
State: fixed
Kind: hang
Found by: an independent tester of the store (a model)

**How it showed.** Every sixth record was deleted from a full registry, and puts were still refused. After a first fix they resumed, but a node freed under half of the room at times, and one with room to spare freed none.

**Causes.**

- A table was folded only once a quarter of it was deleted. The rule is an eighth, but garbage was halved in case some of it was still in the window, even when none was.
- Less than that stayed for ever. The first fix folded it while room was scarce, so the amount freed depended on where that state ended. That is why the script failed only at times, and we found no sign of a regression.
- Rows that came during a fold were carried over without the garbage that they had made.
- The log is freed from its oldest end, so one pending row of an idle shard could keep a log of three quarters of the tables.

**Fix.** Garbage counts in full once its rows have left the window, and [gains weight as it waits](../thin-garbage.md). It survives a fold that runs beside it. Expired log goes once that frees more than the folds for it would write.

**Tests.** `TestThinGarbageGoesInTimeThoughThereIsRoom`, `TestOneIdleShardDoesNotKeepTheLogOfTheOthers` and `TestScatteredDeletesFreeTheirRoomOnceItIsScarce`. Nothing tests the third cause.
They replace `TestKnownScatteredDeletesFreeTheirRoom`, which could never pass: it measured `data/store`, and the store is in `data/pages`.

**Cost.** A node that is short of room, or lightly written, rewrites tables for little gain. Speed is not measured.
