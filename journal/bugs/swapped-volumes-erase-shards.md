# A node that started on another node's `data/` deleted that node's shards at once, so swapped volumes lost every record
State: fixed
Kind: lost data
Found by: an independent tester of the operator's procedures

**How it showed.** Three machines started once with their two nodes' volumes exchanged. With every volume back in its place, 0 of 5,000 records could be proven.

**Cause.** Nothing in `data/` said whose it was. A node deletes the shards that the sealers do not list for it.

**Fix.** `Process.LockData` (`app/registry/datalock.go`) runs before anything reads `data/`, for nodes and sealers alike. It refuses a folder with another's label, and locks it.

- The label is the name of an empty file, with the process's number and the start of its key's fingerprint. Content could be damaged, and would need a rule
  for that. The key tells registries apart, and the sealers that have had one seat.
- The label is written once the store or log has opened, and before the loop runs. Written earlier, it would have claimed an unlabelled store of another
  registry, which its owner would then refuse.
- A process also ends within 250 ms when its `data/` is removed, replaced or mounted over. Before, it went on confirming writes in files that no restart would find.

**Folders without labels.** Releases v0.1.0 and 4e21f80 wrote nothing that names the node. We swapped every machine's volumes during an upgrade from 4e21f80 to bcc03b26. Nothing was erased, since
a node keeps the shards that it finds until their members have them, and all 5,000 records were proven. But each node had labelled the other's folder, so none started once the volumes were put back.

A node now labels such a folder only once it is ready and holds no shards but its own. A sealer's unlabelled folder is refused to a node, and the other way round.
`TestUnlabelledVolumesThatWereSwappedCanBePutBack` and `TestAnUnlabelledFolderIsRefusedToAnotherRole` show that.
Refusing to start was rejected: a node that was down until its replicas had moved looks much like one on a stranger's volume.

**Tests.** `TestADataFolderServesOnlyItsOwner` and `TestAProcessEndsWhenItsDataFolderIsReplaced` on real processes, which both fail without the fix, and
`TestALabelledDataFolderIsRefusedToOthers`. The original case now proves all 5,000 records, and its control passes.

**Cost.** Two calls of `stat` four times a second. A process's folder has version 3, which both earlier releases refuse.
