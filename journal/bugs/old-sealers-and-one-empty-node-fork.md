# In a small registry, old disks on all sealers and one emptied node could give an epoch two roots
State: fixed
Kind: wrong answer
Found by: a model that [audited the removed tests](../audit-of-the-tests.md), and with three nodes a tester (a model)

**How it shows.** Of four nodes, 2 and 3 are down while some epochs are sealed. Everything stops, and all three sealers return from disks that are older than those epochs. Node 1 is emptied or named with `--lost`, and node 4 stays off.
The sealers sign those epochs again. In b9282241 they waited for node 4. This showed in the sealers' simulation, and then on real processes of bcc03b26, which signed epoch 10 twice.

**Cause.** A founding needs three keepers of four, and none of those three remembers. The roll call asked every node, so one that remembered was enough. [The keepers](../keepers.md) gave that up so that a dead node stops no start.
The case is past [the stated limits](../../docs/threat-model.md#old-disks-and-copies), which were narrowed then.

**A first rule.** A keeper that has no mark, or is named as lost, is known to have forgotten. A founder now waits while those and the silent keepers could together have kept an entry, unless none is silent.
That helps wherever a keeper that the old log names still remembers. [The design](../keepers.md#keepers-that-are-known-to-have-forgotten) has the options.

**A second rule.** The emptied nodes may have been the only keepers of the later entries. On real processes, nodes 2 and 3 of three were down while 4 and 5 joined and became keepers.
The sealers went back, node 1 was emptied, 4 and 5 stayed off, and six to eight epochs got second roots. So, beside an emptied keeper, some other node had to have marked the last entry that the sealers know to be kept.
Otherwise they waited until the operator named the emptied one with `--lost`, and so said that no sealer has a newer disk.

That left copies from the very epoch in which the other keepers fell silent, which [cannot be told from a power cut and one lost disk](../look-alikes.md#an-emptied-keeper-beside-old-sealers).

**Fix.** The second rule gave way to a shorter one. A founding waits for the operator whenever the emptied keepers could have kept an entry alone: one of three, two of four or five, or a keeping quorum of more.
A founder also used to remember that it had once seen no mark, and then skipped these rules for as long as it ran. It now skips them only while it still sees none.

The first draft spared a sealer that had kept running. But one that is cut off is as far behind as an old disk: when the other two machines of three sealed and then lost their disks, it signed their epochs again.
It now waits if most keepers are emptied. It also repeated its last mark to the emptied keepers, which then no longer looked emptied, so a sealer without a leader sends none (`TestASealerThatKeptRunningSignsNothingAgainBesideTwoEmptiedMachines`).
A mark that was already on its way could still do that, which was [a bug of its own](frozen-sealer-signs-again.md).

These are 27 histories in which all sealers and one node go back, on three to five nodes:

| Rule | Forks | Cost |
|---|--:|---|
| The second rule | 5 | |
| **Wait whenever the emptied keepers could have kept an entry** | 4 | Three nodes that lose a disk in a full stop need `--lost`. Their operator is replacing that disk anyway |
| The same, and never let fewer than most keepers keep an entry | 0 | Roots stop with two nodes of three or four down, and a fork still needs only one more old disk |
| Let only an exchange of keepers need two of three | Not built | Node 1 alone still keeps the seals, so the fork needs no exchange |

None of the four has a lost disk without a false word. They are [a stated limit](restored-copies-sign-again.md).

**Tests.** `TestDisksThatAreAsOldAsTheSilenceOfTwoKeepersSignNothingAgain` and one case of `TestAllSealersAndOneNodeGoBackAtEachSize` forked without the fix. `TestNoLostOrEmptyNodeAnswersForOneThatWasAway` covers the first rule, on 4 to 9 nodes.
[The model](../../research/sealing) has the rule too, and forks without it. At first its sealers could also have twins, and one history of 1,500 forked:
copies of the sealers ran on, and marked an emptied node again, which had forgotten its promise and no longer looked emptied. That is past [the limits for copies that run on](../../docs/threat-model.md#old-disks-and-copies), as it was before.

**Cost.** Availability. With four or five keepers, a full stop waits for a dead node if another was emptied or is named as lost. It waits for the operator if one keeper of three, or two of four or five, are emptied.
`status` says so. No format changed, and only a founding does more work.
