# In a small registry, old disks on all sealers and one emptied node can give an epoch two roots
State: open
Kind: wrong answer
Found by: a model that [audited the removed tests](../audit-of-the-tests.md), and with three nodes a tester (a model)

**How it shows.** Of four nodes, 2 and 3 are down while some epochs are sealed. Everything stops, and all three sealers return from disks that are older than those epochs. Node 1 is emptied or named with `--lost`, and node 4 stays off.
The sealers sign those epochs again. In b9282241 they waited for node 4. This showed in the sealers' simulation, and then on real processes of bcc03b26, which signed epoch 10 twice.

**Cause.** A founding needs three keepers of four, and none of those three remembers. The roll call asked every node, so one that remembered was enough. [The keepers](../keepers.md) gave that up so that a dead node stops no start.
The case is past [the stated limits](../../docs/threat-model.md#old-disks-and-copies), which were narrowed then.

**Fix, in part.** A keeper that has no mark, or is named as lost, is known to have forgotten. A founder now waits while those and the silent keepers could together have kept an entry, unless none is silent.
That helps wherever a keeper that the old log names still remembers. [The design](../keepers.md#keepers-that-are-known-to-have-forgotten) has the options.

**A second rule.** The emptied nodes may have been the only keepers of the later entries. On real processes, nodes 2 and 3 of three were down while 4 and 5 joined and became keepers.
The sealers went back, node 1 was emptied, 4 and 5 stayed off, and six to eight epochs got second roots. Now, beside an emptied keeper, some other node must have marked the last entry that the sealers know to be kept.
Otherwise they wait until the operator names the emptied one with `--lost`, and so says that no sealer has a newer disk.

**What is open.** The sealers' copies may be from the very epoch in which the other keepers fell silent. That [cannot be told from a power cut and one lost disk](../look-alikes.md#an-emptied-keeper-beside-old-sealers).
The operator's word may also be false. If the missing nodes come within an epoch, [the newer disks mend it](false-group-outranks-the-newer-disks.md).

| Attempt | Result |
|---|---|
| Wait whenever the emptied keepers alone could have kept an entry | Built. The fork is gone, and any full stop of three nodes that loses one disk waits |
| Never let one keeper of three keep an entry | Built. Roots stop with two nodes of three down |
| Let only an exchange of keepers need two of three | Not built. Node 1 alone still keeps the seals, so the fork needs no exchange |

**What else no fix can reach.** Put an *old* disk in node 1, of the sealers' age. Every process that runs then has just what it would have after a plain full stop from which node 4 never returns, and that must resume.
Only stopping the roots with two nodes of four down would prevent it. Likewise first disks beside a founding quorum of empty nodes are a first start. And a stale twin of a sealer cannot tell that it is one,
so it trusts that it has marked whatever two nodes kept. All three are past the stated limits.

**Test.** `TestNoLostOrEmptyNodeAnswersForOneThatWasAway`, on 4 to 9 nodes. Without the fix all 18 cases signed an epoch twice.
`TestOldSealersSignNothingAgainBesideAnEmptiedKeeperOfThree` forked without the second rule. `TestDisksThatAreAsOldAsTheSilenceOfTwoKeepersSignNothingAgain` shows what is open, and is expected to fail.
`TestAPowerCutAndOldSealersLeaveTheSameDisks` checks that no program can tell that history from a power cut.

**Cost.** Availability: with four or five keepers, a full stop waits for a dead node if another was emptied or is named as lost. `status` says so, and naming the dead one too ends the wait.
A full stop also waits if only emptied nodes kept the last entries, as when all nodes are emptied. That start used to need no operator.
Four tests had required such a start to go on, and now require the wait first. No format changed, and only a founding does more work.
