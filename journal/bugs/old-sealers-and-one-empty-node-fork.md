# In a small registry, old disks on all sealers and one emptied node can give an epoch two roots
State: open
Kind: wrong answer
Found by: a model that [audited the removed tests](../audit-of-the-tests.md)

**How it shows.** Of four nodes, 2 and 3 are down while some epochs are sealed. Everything stops, and all three sealers return from disks that are older than those epochs. Node 1 is emptied or named with `--lost`, and node 4 stays off.
The sealers sign those epochs again. In b9282241 they waited for node 4. This showed in the sealers' simulation, and was not tried on real processes.

**Cause.** A founding needs three keepers of four, and none of those three remembers. The roll call asked every node, so one that remembered was enough. [The keepers](../keepers.md) gave that up so that a dead node stops no start.
The case is past [the stated limits](../../docs/threat-model.md#old-disks-and-copies), which were narrowed then.

**What might fix it.** A keeper with an empty register could count towards a founding only once all others have answered, or an operator says so. That would not help against a node's old disk. No fix has been tried.

**Test.** `TestNoLostOrEmptyNodeAnswersForOneThatWasAway` is expected to fail.
