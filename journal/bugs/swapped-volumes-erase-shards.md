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

**What remains.** Neither earlier release wrote anything that names the node. So the first start after the upgrade trusts the mounts, and CHANGELOG.md says so.
Guessing from the shards was rejected: a node that was down until all its replicas had moved looks the same as one on a stranger's volume.

**Tests.** `TestADataFolderServesOnlyItsOwner` and `TestAProcessEndsWhenItsDataFolderIsReplaced` on real processes, which both fail without the fix, and
`TestALabelledDataFolderIsRefusedToOthers`. The original case now proves all 5,000 records, and its control passes.

**Cost.** Two calls of `stat` four times a second. A process's folder has version 3, which both earlier releases refuse.
