# Raft among boots: the sealers' side of the keepers

[keepers.md](keepers.md) has the problem, the rival designs and the models. This is how the sealer was built on them, and where it departs from the first design.
It replaces the admission, the ended boots and the roll of [sealer-recovery.md](sealer-recovery.md).

## The file is not Raft's storage

The model replaced a sealer's file with each snapshot, as Raft would. But a sealer mends its archive after a crash by applying its log again, so every full stop would have left the
last roots on the founder's disk alone. Here Raft lives in memory, and the file is a hash chain beside it. A sealer whose own chain leads to a snapshot's hash applies its entries and ignores the data.

Each record also says how far the log is kept, and a start applies that much at once. That was needed to find the keepers: an entry after the snapshot may name a node that joined after it too.

Raft ignores a snapshot that does not list its receiver. The model made one after each change of members. The sealer makes one when Raft asks, from applied state and the present members, so the trap cannot arise.

## Who sends the marks

| Option | Round trips after the commit | |
|---|---|---|
| The leader alone, which tells the others | 1.5 at a follower | A leader that reaches no keeper would have to resign. And Raft lets nobody campaign who holds an unapplied swap, so a leader's death could leave only a founding |
| Each sealer | 1.5 at a follower, with the news of the commit | One that reaches no keeper applies nothing |
| **Each, and they pass on what is kept** | The same | No rule is needed for either case. Keepers get three or five requests for one fsync |

## When not to found

In the model a sealer founded whenever most had been without a leader for 1.5 s. With slow disks or long links an election takes longer, and each founding stops the last. So a member now says that it is
*busy* while most of its group's boots still speak, for up to 8 s, and nobody founds beside a busy sealer.

That was not enough. With sealers 600 ms apart, a group was founded every 5.3 s and none ever applied an entry. The new members had no snapshot, so they did not know who else was a member, and the founder's word
that it was busy came a round trip late. Either of two rules ends that: the time for which a boot counts as heard grows with its distance, and a member without a snapshot waits for the one that brought it in.

The model waited 1.5 to 3 s after seeing any higher promise, which at a full start is the last group's. The sealer waits only while a rival says that it is founding, or after it has been beaten.
All three then prepare at once, and the highest boot wins, in the same round trips.

## Two holes that the design did not have in view

- **A retired key.** "Sealers must not lie" leaves out retired ones, whose keys the threat model gives to anyone. With one lying keeper, such a key put a high ballot on the entry before the last. The founder took that
  as its base, and signed epoch 9 twice. Refusing all that a retired sealer has signed would stop a founding when its marks were the last. So they count where they cannot hurt: below what is known, or further along
  the sealer's own log in the same group. `TestARetiredKeyMakesNoMarkThatCounts` has three forgeries.
- **A boot that does forget.** A machine can be put back together with its memory. Its group's true marks are then at or past whatever it commits, under its own ballot, and would pass as keeping that. A sealer now counts
  no marks, and sends none, while the highest of its group is not in its log, and exits if it has committed something else there. One that commits past the true mark before any keeper answers is not caught.

## The upgrade

Old logs have no hashes, and each sealer's snapshot is at another index. If the first mark hashed the founder's own file, no other sealer could ever match it, and a founder that died after marking would stop the
registry. Raft has made logs that end in one term and index equal, so that mark hashes the position. No file changes before a group is founded.

That was not enough. The furthest log may end with an entry that no other sealer has, and a tester who lost its founder just after the mark left the other two waiting for ever. Taking the middle log would not help, since
it may have a tail of its own, and one emptied disk would then cost committed entries. So an upgrade's mark can be told from others, and while it is the highest, sealers that lack it compare their logs again.

The design had no way around a sealer that dies during the upgrade. `--lost` may still name one, for this comparison alone.

## Adding sealers

The registry key always allowed a succession to name more sealers, so no client changed. Seats come one at a time, and three become five through four.

- **Both at once** would avoid the even count. But the five would need all of the first three until the newcomers ran, and one invitation would have to wait for another.
- **A seat that counts only once its sealer has caught up** would close the moment in which four bear no loss. The newcomer gets no certificate and no log before it has a seat, so that needs a new kind of peer. `join` instead
  requires that all are ready, and Raft counts the seat only from its first boot on. If another sealer dies meanwhile, the log goes on, and the newcomer signs those epochs when it starts.
- **The seats are those that the process knows**, and not those of each entry, as the model had them. A majority of either of two neighbouring counts shares two sealers with all of the other, which is all that the relief for small registries needs.
- **The archive's slots for signatures** were sized by the first majority. Rewriting the file would cost a copy of the whole history, so wider slots are in a second file, which starts at the first epoch that needs them.

On real processes, a registry of b9282241 was upgraded and grown to seven. That release's client followed, and roots went on with three of the seven down.

## What was measured

In the simulation, with stand-in nodes and 2 s epochs. Sites are 150 ms apart in the last two rows, which had 100 seeds each.

| Case | b9282241 | Now |
|---|---|---|
| Longest gap between roots when the leader loses power just before a seal, of three and five sealers | 2.64 and 2.66 s | 2.64 and 2.72 s |
| The same when each follower restarts | 2.00 s | At most 2.00 s, with no election |
| First root after a machine is back from a power cut, while a site is cut off | None | 2.7 to 4.8 s |
| First root after a full stop, from which a sealer and a tenth of 9 or 40 nodes never return | None | 4.7 s |

Of the 4.7 s, one is the wait for the keepers that are gone, and two are the epoch that a start gives the nodes.

`BenchmarkSeal` has five sealers and 30,000 nodes in one process, with keepers that need no disk. On four cores of a busy machine the last notice left 259, 268 and 301 ms after the seal was due, in the median of
three runs, and 389 ms at worst. The runs of b9282241 between those fell behind by 14 to 38 s. The cause was not looked for, so that is no comparison.

## Can the tests fail?

`TestNoStormForksTheLog` runs the real log and keepers under a small state, with twins that run beside their originals. Each history has 40 faults. 4,000 histories had no fork, and all resumed
unless most sealers could lose their disks and none had the marked log. With two machines of three going back it does fork, which a second test requires.
A later run of 5,000 found a panic: two compactions during one batch of Raft's that was only partly kept removed entries which its next campaign read. It also forked six times among five keepers, with all sealers
and one node going back. That is the price of the relief, which had just been extended to five. `TestRandomOldDisksGiveNoEpochTwoRoots` showed the same in 4 seeds of 100, and none in 400 within the stated limits.

`scripts/sabotage.sh` removes the new safeguards one at a time. Three were not caught at first:

| Removed | Why the test passed |
|---|---|
| Comparing a mark's hash | The deposed leader's log was shorter than the mark, so the index alone refused it |
| A new member's wait for its founder | The rule on distance covered for it |
| Not being ready before a swap is complete | The swap always ended before the check of the archive did |

## Joining a group

A sealer is **troubled** if it has no group, has had no leader for 1.5 s, or has seen a higher ballot than its group's. It then **surveys** the sealers and the keepers, which changes no disk.
A leader that is surveyed by a new boot swaps that into its seat, and sends it a snapshot. A process that loses its seat four times to one lower boot has a twin, and exits.

A sealer **founds** a group if most sealers are troubled, too few of the old members are left for an election, and the survey shows that the rest will succeed.

A log from a release without keepers has no marks. All sealers then compare theirs, and the furthest by Raft's order founds, with keepers drawn from its nodes.

A founder that has prepared its ballot with a quorum waits a second for the other keepers.

## The log's format

`data/raft/log` is a row of checksummed records, each written by one fsync.

| Field | Encoding | |
|---|---|---|
| version | `varint` | 2 |
| ballot | two `varint`s | The group's count, and its founder's boot |
| kept | `varint` | The last index that is known to be [kept](../docs/protocol.md#keeping) |
| snapshot | `bool` | True in the first record, whose first link has the ledger at `from` as its data |
| from | `varint` | The index of the first link. The links replace all from there on |
| after | `[32]` | The hash at `from` - 1, or zeros with a snapshot |
| links | `list<[32] ‖ bytes>` | `H(the hash before ‖ data)`, and the data |

Version 1 had Raft's terms and no hashes. It is read, and replaced once a group has been founded.

## The steps of a founding

1. It **prepares** a higher ballot with a founding quorum of the keepers and most sealers. No earlier group can keep anything more.
2. The highest mark in the answers is the **base**, unless most sealers' logs [prove its group false](bugs/false-group-outranks-the-newer-disks.md). It gives up if its log lacks that entry, or a keeper's node holds a later root.
3. It marks the base under its own ballot, and waits until that is kept.
4. It starts Raft at the base, with the boots that it hears.

A new seat comes with a [succession](../docs/formats.md#the-registry-key), one at a time. It counts at once for signatures and foundings, and in Raft once its boot is swapped in.
