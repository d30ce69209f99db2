# When failed reads come back, a node can keep the copy of a shard that lacks its pins
State: fixed
Kind: lost data
Found by: an independent tester of the store

**How it showed.** A shard moved off a node and back, and two epochs were pinned. One start had `EIO` on the newest `*.steps` and `*.rows` files, and nothing was written meanwhile.
With the reads back, the node deleted its copies of both pins. The other two members lost their disks at that moment, and the pins were gone. Before 66fd72c0 they proved.

**Cause.** That start goes on with the life that was dropped, and repairs it to the batch that the unread one has. Of two such lives `replaySteps` (`node/store/lives.go`) keeps the one that is later in the log.
By reading, `checkOutranked` (`node/builder.go`) does not guard even a pin's last copy here, since it takes a life that is continued to outrank nothing.

**What failed.** On a tie, having a life that a `dropped` mark names lose to one that none does. If the unread life has lost rows, that deletes the only whole copy of the newest batch,
as `TestOfTwoIncarnationsAtOneBatchTheOneRepairedLastIsKept` shows. By reading, the choice would also flip once the mark is cleaned from the log. A fix has to keep both lives until one has been checked.
Removing `Continues` from `checkOutranked` is not enough either, since `unreadPins` lists pins only for a shard that looks absent.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). No later start has to choose between the two copies. The unread one is set aside, and supplies the pins.

**Test.** `TestAPinOutlastsAnIncarnationThatWasResumedBesideIt`.
