# Keepers: a few nodes record the end of the sealers' log

## The problem

Sealers signed a root first, and after a restart asked every node whether it had a later one. Two open bugs gave an epoch two roots, and seven stopped the sealers. All came from that order: an answer
to the roll call promised nothing, and any one node could hold the only copy. It also could not work where some node is always gone. On b9282241:

- With one site of three cut off, a power cut of two seconds on one more machine stopped roots for 52 s, until the site returned.
- After a power cut everywhere, one node of nine stayed off, and no root came.
- With a node leaving each second, `--lost` failed five times of five, since each restart called the roll again.

## The options

| Design | For | Against |
|---|---|---|
| Raft on trusted disks | No new code | It panics or diverges after a rollback |
| Keepers as Raft voters | One protocol | They would need the log, and could not lose a disk either |
| A BFT library among the sealers | Bears a liar | It needs four sealers, forks if most are restored together, and runs its own goroutines, so the simulation could not replay it |
| Tendermint's two votes among sealers and keepers, modelled in [`research/voting`](../research/voting/DESIGN.md) | Bears a lying sealer. 190,000 histories, no fork | Elections, replication and catching up would be home-made, and every block would need two thirds of the keepers |
| **Raft among boots, under keepers**, modelled in [`research/sealing`](../research/sealing) | Raft stays, and its recovery runs at every full start | Sealers must not lie |

The chosen model runs the real Raft library. In 9,300 histories of 40 faults, with 39,551 foundings, none forked. 1,586 ended in a stop, all where most sealers had gone back and the marked log was gone.
Sixteen weakened rules each fail: fifteen in those histories, and founding without a survey in a test of its own. The rarest, a group that starts before its base is kept, first forks in history 8,864.

## Two nodes of three down

A majority of keepers would stop roots with two nodes of three or four down, which promise 3 forbids. So every sealer is a keeper too, and an entry is also kept by all of them and enough nodes to meet each founding quorum.

| Variant | In the model |
|---|---|
| Most sealers, in place of all | Forks when one machine goes back, in history 27 |
| A founder that counts only the nodes' marks | Stuck in history 14 |
| One keeper of four | Forks when an only sealer goes back, in history 22 |
| The same relief for six keepers or more | Forks when an only sealer and one node go back, in history 238 |

The relief costs the promise that all sealers and a keeper may go back together: among three keepers, that forks in history 73. So it ends at five keepers, and is used only while a majority is silent.
For a while it ended at four, since two nodes of five down leave a majority anyway. But the last release also sealed a shard's writes with three of five down, and the real-process story of
[an epoch signed twice](bugs/one-epoch-signed-twice-k1.md), which begins so, no longer got its write. One wrong guess was that marks on the sealers would let all three *nodes* go back. That forks in history 59.

## Keepers that are known to have forgotten

With the relief, a founding quorum may share just one node with those that kept an entry. If that one was emptied or named as lost, [old sealers signed epochs again](bugs/old-sealers-and-one-empty-node-fork.md), though the loss was plain to see.
Only the last option was built.

| Option | Against |
|---|---|
| End the relief | Roots stop with two nodes of four down |
| An empty keeper never counts | Three nodes could not start with one emptied, and no registry could start at all |
| It counts only once all others have answered | Among 24, one emptied node and one dead one would stop a start that is safe |
| **Wait while the silent and the forgetful together could have kept an entry** | Among four or five, one of each stops a full start. If the forgetful alone could have kept it, as one of three can, the start [waits for the operator](bugs/old-sealers-and-one-empty-node-fork.md) |

Three details keep that from waiting in vain, or too little.

- A sealer that has been current since it started has itself marked all that the relief kept. So it goes by the full keeping quorum, and a machine may be emptied beside a dead one of four.
- At a first start all keepers are empty, and a half-marked first attempt would make the others look emptied. So while no later entry is marked, a promise counts as much as a mark.
  At first a boot remembered that it had seen no mark. That [did not outlast a restart](bugs/interrupted-first-start-waits.md), and was dropped.
- A founder's base gets no relief. Otherwise the first group could seal while only two nodes had any mark, and look new once one of them was emptied.

## Choosing the keepers

The rule is one sentence: a site that the sealers can outlive gets at most a third of the keepers, or failing that less than half. That gives thirds for three sites, and two thirds to the larger of two, with no case for either.
It can make a committee small. Sites of 20, 3 and 2 domains get six keepers, since a seventh would tie foundings to the first site.

- **An exchange is judged by the committee alone.** The entry has the whole next committee and a version. A leader makes it from applied state, so it cannot follow a change that was not kept, and a repeat does nothing.
- **Newcomers are unproven.** Going from 3 to 24 at once would stop sealing for good if most of the 21 were mute, as with full disks. So keepers that answer stay a majority, and growth takes four exchanges.
- **Silent keepers stay for ten minutes** if nobody can replace them. Dropping a cut-off site at once would leave three keepers of six when the cut moved to another site.
- **That alone was a step back.** The roll had excused silent nodes after three epochs, so a full stop with two nodes of five down resumed. `TestAFullStopEndsWithoutTheNodesThatWereDownBefore` hung. Now the silent ones go at once
  if the others are no founding quorum.
- **Four of six are both quorums, with none to spare.** Two nodes of six died, a third 12 s later, and roots stopped for good (`TestALastCopyGetsItsQuorumBackInSeconds`). So two of six also go at once, unless they are one site.
- **One to spare was too few.** Twelve nodes died in pairs, minutes apart. Eight of twelve were enough for everything, and the next pair stopped roots with six nodes up. So the silent go once two more deaths would do that.
  It costs no safety, since a committee [keeps its limits](bugs/shrunken-committee-forks.md). It costs time if a cut that follows no site moves to other nodes before the first have become keepers again.

## The keeper's file

The first version took a file that it could not read for a lost one, since one keeper may forget. But failed reads can meet every disk at once, and all would have forgotten. Now such a keeper is silent, and tries again at each
request. So that one bad sector does not silence it for ever, each register is written to two blocks, under one fsync.

## What it costs, and what was measured

In the simulation, with real nodes and 1 s epochs. *Resumed* is when a node has the second root after the fault.

| Case | Before | Now |
|---|---|---|
| From a seal's proposal to the last notice, 50 ms each way | 258 ms | 364 ms |
| A site is cut off, and another sealer's machine loses power for 2 s | Waits for the site | Resumed 5.2 to 7.5 s after that loss |
| A sealer and a tenth of 4, 9 or 30 nodes never return from a full stop | Waits for ever | Resumed after 4.0 to 4.1 s |
| A keeper leaves each second, of 24 among 40 nodes | | No root is 0.1 s late |
| The same, and all sealers restart | | Resumed after 6.1 s |

On real processes with 2 s epochs, on four shared cores:

| Case | Result |
|---|---|
| 18 nodes and 5 sealers in three sites. One site goes dark, and another sealer restarts | Longest gap between roots 7.7 s, and no read or write failed |
| A full stop of 40 nodes and 5 sealers, after which two nodes never return | Roots 3.2 s after the start |
| 40 nodes, of which 24 a minute leave until half are away, and the leader restarts every 15 s | Longest gap 2.04 s |
| `chaos` with the sealers' faults, on 3, 5 and 9 nodes | 77 faults, no violation |

Against b9282241, on four cores of a busy machine, in turns or side by side:

| Case | b9282241 | Now |
|---|---|---|
| Slowest write when one node of eight falls silent, 3 times | 2.4 to 3.1 s | 2.5 to 3.4 s |
| The same with the leading sealer, 11 times | Median 3.6 s, worst 5.0 and 7.4 s | Median 2.9 s, worst 6.3 and 7.4 s |
| Last notice to 3,000 stand-ins with 1,024 shards, medians of 4 and 3 runs | 185 to 237 ms, worst 485 | 148 to 248 ms, worst 568 |

30,000 stand-ins were not run. Those of b9282241 had to be taught to report what they had kept. Two further runs of the new program gave no figure within the 45 s allowed for a restart and the
measurement, and their output was not kept. Two beside other load were not whole in 26 and 40 s. The same registry, alone on its cores, was then whole 15 s after a restart.

A separate recorder ran 4 to 9 nodes through 207 faults: old and empty disks, twins, copies of most sealers' machines beside their cut-off originals, kills, pauses and one-way cuts in foundings and upgrades, `--lost`, and
sealers that were replaced or added. No epoch had two roots, and none of 28,303 sealed writes, 53 pins and 56 revocations was lost.

## A test that could not fail

`TestSealersAndKeepersGoBackAtRandom` first drew partitions, old disks and twins independently, and passed 400 seeds. It also passed 40 with sealers that applied entries before they were kept, and with a bare majority as the
founding quorum. A fork needs four things in a row: few keepers hear of an entry, all who may forget it do, everything restarts, and the founder misses those who remember. With that as one fault, the two weakened rules fail in
7 and 4 seeds of 24.

It then found two forks in 1,000 seeds of the unchanged code, both with five nodes. The committee had shrunk to three, one keeper and the sealers had kept an entry, and exactly those went back. That was first taken for the limit of three
keepers, and the test was narrowed to go by the committee at the time. It was [a bug](bugs/shrunken-committee-forks.md), and the test is as it was.

After that, 1,400 seeds had no fork and lost no amendment. Two of them, 78 and 1263 at that commit, failed the last check that the window is provable: an epoch was in no sealer's archive. In both, two sealers had empty or first disks, and the third founded a group and sent them
its snapshot. Within 0.6 s, before they had fetched the old roots or called themselves ready, the third went back too. The test then returned a disk with the newest log, which was one of the two, and never the one with the archive.
The sealers logged the loss and counted it. Returning more disks made both seeds pass, and hid [a bug](bugs/log-outlives-the-old-roots.md).

## Dropping silent keepers

The log names up to 24 keepers, in different failure domains, chosen to outlive any site that the sealers do. The leader exchanges a silent one within seconds, by two entries,
between which every quorum is needed of both the old and the new keepers. If no node can take its place, it is dropped after ten minutes, or at once if a restart would wait for it or two more deaths would stop roots.
The quorums that remain must still allow as many keepers to lose their marks, without the help of the sealers' marks. So nine shrink to no fewer than four, or six beside five sealers. Of 24, ten stay, and eight of those keep an entry.

## What a keeper stores

A keeper stores the highest ballot that it has been sent, and the highest **mark**: a ballot, an index and a hash. It ignores requests under lower ballots, and syncs before it
answers. Sealers sign both, so a keeper that lies can do no more than one that forgets. What a retired sealer has signed counts only where it could not stop a group or drop an entry.
