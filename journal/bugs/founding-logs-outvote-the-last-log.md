# Sealers that return from first folders elect each other, and never take the last whole log if it comes late
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** Four sealers of five lose their logs, are sent their first folders, and start with no flag. The fifth, whose disk is whole, starts after them.
No root comes with all five up. Each leader stops after 10 s with `the sealers have lost part of their history`, for which the manual says to bring back the newer disks.
By then `--trust-disk` changes nothing. Two sealers of three do the same if the third's `data/` is empty until its volume is mounted.
Nothing was lost, and no epoch was signed twice.

**Cause.** A founding log votes once a quorum has answered with founding logs or with none (`admit`, in `sealer/consensus/admission.go`).
Their elections then give the founding logs a later term than the whole one has.

**Why it stayed open.** These sealers have the same disks and get the same answers as at a first start with one sealer down or emptied, which must go on.
Only the nodes know better, and they are asked after the election. A fix would have to ask them before it, or take back entries that were committed.
With `--trust-disk` from the outset the sealers [do wait](trust-disk-passes-over-a-founding-log.md) for a silent one, though not for one that answers with no log.

**Fix.** The nodes are asked first. No group is founded but on the highest mark of the [keepers](../keepers.md), which a first folder lacks.

**Tests.** `TestFirstFoldersWaitForTheLastLog`, and on real processes `TestSealersOnOldDisksWaitForTheLogAndLoseNoPin`.
