# After old sealers had founded a group, their newer disks could not start the registry
State: fixed
Kind: hang
Found by: a tester (a model), on real processes

**How it showed.** Sealers from old disks [founded a group beside an emptied node](old-sealers-and-one-empty-node-fork.md). Other nodes showed a later root before it had sealed anything, and it stopped with `lost part of their history`.
The newer disks were brought back, as the manual says. Sealing then waited for good for "a sealer whose disk has the log up to entry 16".

**Cause.** The false group had left its marks on the keepers, and a founder goes by the highest ballot.

**Fix.** Within the limits, every group's base has all that earlier groups have kept. So a mark with a higher ballot and a lower index than a kept entry proves its group false. A founder leaves such a mark out if most sealers
know of such an entry, and no sealer that it hears has applied the false log. The keeper counts as emptied, since the false mark may have replaced a true one. An upgrade's entry proves nothing, as it may be dropped.

The founder's own log alone would be proof enough. But then one sealer that [a retired key had misled](emptied-sealer-believes-a-retired-one.md) could set the true marks aside.

**What it leaves.** A false group that has got as far as the newer disks' last kept index still counts, since its marks look like those of a true group which the disks have missed. And while a node shows a second root for an epoch,
the sealers stop on either disks. The manual sends both cases to an export.

**Test.** `TestRandomFalseGroupsGiveWayToTheNewerDisks`, which hung in all six seeds without the fix, `TestNewerDisksSealNothingBesideASecondRoot`, and the rows on false groups in `TestFounding`.

**Cost.** None in format or availability. Only a founder does more work.
