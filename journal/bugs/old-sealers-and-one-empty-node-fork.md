# In a small registry, old disks on all sealers and one emptied node gave an epoch two roots
State: fixed
Kind: wrong answer
Found by: a model that [audited the removed tests](../audit-of-the-tests.md)

**How it shows.** Of four nodes, 2 and 3 are down while some epochs are sealed. Everything stops, and all three sealers return from disks that are older than those epochs. Node 1 is emptied or named with `--lost`, and node 4 stays off.
The sealers sign those epochs again. In b9282241 they waited for node 4. This showed in the sealers' simulation, and then on real processes of bcc03b26, which signed epoch 10 twice.

**Cause.** A founding needs three keepers of four, and none of those three remembers. The roll call asked every node, so one that remembered was enough. [The keepers](../keepers.md) gave that up so that a dead node stops no start.
The case is past [the stated limits](../../docs/threat-model.md#old-disks-and-copies), which were narrowed then.

**Fix.** A keeper that has no mark, or is named as lost, is known to have forgotten. A founder now waits while those and the silent keepers could together have kept an entry, unless none is silent.
That holds at every size, and for any number of emptied nodes. [The design](../keepers.md#keepers-that-are-known-to-have-forgotten) has the options.

**What no fix can reach.** Put an *old* disk in node 1, of the sealers' age. Every process that runs then has just what it would have after a plain full stop from which node 4 never returns, and that must resume.
Only stopping the roots with two nodes of four down would prevent it. Likewise first disks beside a founding quorum of empty nodes are a first start. And a stale twin of a sealer cannot tell that it is one,
so it trusts that it has marked whatever two nodes kept. All three are past the stated limits.

**Test.** `TestNoLostOrEmptyNodeAnswersForOneThatWasAway`, on 4 to 9 nodes. Without the fix all 18 cases signed an epoch twice.

**Cost.** Availability: with four or five keepers, a full stop waits for a dead node if another was emptied or is named as lost. `status` says so, and naming the dead one too ends the wait.
Three tests had required such a start to go on, and now require the wait first. No format changed, and only a founding does more work.
