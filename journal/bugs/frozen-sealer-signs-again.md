# A frozen sealer that woke after most disks were lost signed epochs again
State: fixed
Kind: wrong answer
Found by: a tester (a model), in the simulation, after the author of [the wait beside emptied keepers](old-sealers-and-one-empty-node-fork.md) had reasoned out the first case

**How it showed.** One machine of three, four or five is frozen. The others seal, lose their disks, and start again. They rightly wait. Then the first wakes, and the epochs that it missed get second roots.
No disk was old, and nobody gave `--lost`. It took a freeze at one of three moments: between a commit and its marks, between a founder's promises and its marks, or between those marks and the start of its group.

**Causes.** A sealer's clock leaves pauses out, so it woke as if no time had passed. Its old mark then reached the emptied keepers, which took it and no longer looked emptied, even after the sealer had restarted.
And a founder that woke made its group of whichever boots it heard then. Those were the emptied sealers, which knew of no later group.

**Fix.** A keeper that takes a mark while it has none stays emptied, on its disk, until its node gets a notice. The log has then registered that boot, which only a living group can do.
A founder takes its members from the boots that it heard before it prepared its ballot. Any later group that has sealed includes one of a majority of those, or has outlived it.

| Option | Why not |
|---|---|
| Count pauses on the sealer's clock | It may freeze after any check, and a mark may wait in a buffer |
| An emptied keeper takes no mark until its notice | The notice needs a kept entry, which may need that keeper: one node of three is dead, and another loses its data |
| A promise ends the state | A founder that wakes repeats its request for one |
| The keeper sets a challenge, which the leader answers after a round of Raft | It is a new exchange for what a notice shows already |

**Tests.** All 18 cases of `TestAFrozenSealerSignsNothingAgainBesideEmptiedMachines` failed without the fix. Without its first part 12 do, and without its second 10. `TestAnEmptiedNodeOfThreeNeedsNoOperatorOnceItHasHadANotice` has real nodes.
It was not reproduced on real processes, where each moment lasts a few milliseconds.

Another tester (a model) added both rules to [the model](../../research/sealing), and ran 500 histories at each size. A founding among three machines needs the frozen one's keeper, so the second rule has no case there.

| Forks among | 3 machines | 4 | 5 |
|---|--:|--:|--:|
| With both rules | 0 | 0 | 0 |
| If any mark ends a keeper's being emptied | 67 | 90 | 108 |
| If a group has the boots that its founder heard last | 0 | 16 | 8 |

**Cost.** An emptied node counts as such until its first notice, which is about an epoch longer than before. A sealer that starts in the middle of a founding is swapped in afterwards.
