# A replica's recovery as a package

## The problem

`node.Node` had 222 methods in 39 files, and any of them could change any of a shard's 30 fields. Ten files with 1,763 lines
loaded, checked and repaired replicas. Six of them assigned the shard's state, and only whole simulated clusters tested that.

The five named states hid three more. `recovering` meant "its pages are not checked" if a flag was set, "only a repair can help"
if the replica had no base, and "it is replaying" otherwise. `serving` without a base meant "it serves old epochs while it is repaired".
So the test for whether a copy may serve had five terms, and each caller had to know which mixtures could occur.

## The options

| Option | Verdict |
|---|---|
| Move only the state and its setters | `Node` would still decide every transition. Rejected without a trial. |
| A pure function from facts to actions, with every input copied into a struct | The decisions read the replica's chain, the other copies' splits and the store's index. Copying those for each shard four times a second would be most of the code. Rejected without a trial. |
| A manager that owns the copies, asks its node through an interface, and returns jobs | Built. |

`recovery.Copy` embeds the replica, and has the state in a field that no other package can reach. `recovery.Manager` takes events, and returns
a `Job` for whatever may wait, so a test can end a job in any way without a disk or a peer. Which epochs a copy can prove is answered in `gaps.go` alone.

`unchecked`, `unusable`, `replaying` and `behind` are now states, and a copy is ready in exactly one state. `oversized` stayed a mark: a repair can prove too
large for a copy in any state, and it outlasts the next attempt, so naming its mixtures would double the states.

## How we know that nothing changed

The simulation hashes every message with its time. Seeds 1 to 300 gave the same hash before and after the move.

The first comparison differed in all 300, and so did two runs of the old code. The test's opening key comes from `crypto/rand`, so a hash
repeats only within one process. For the comparison, `rand.Reader` was replaced by a fixed stream, and the seeds ran one at a time.

One difference is known, and no seed showed it. A copy that is found damaged before its check now reads its slice of the opening key again, as every other damaged copy does.

## What it cost

We had estimated that 200 lines would go. That was wrong: the interface to the node, its adapter and the accessors came, and the product grew by
about 490 lines. The table of 33 transitions runs in 10 ms.

## The order of a start

A node replays its WAL before it repairs anything. Each replica loads its page list and applies the
logged batches that lead to the sealed cut. A shard that those batches split off waits for its parent's replay.
A replica that has missed seals asks the sealers which of its logged batches those took, and stores them, even if it has since been replaced.
It gives that up if they name no past cut for eight epochs. Only a replica that still lacks the sealed cut, with no batches on their way, is repaired (R11). It fetches the keys that were written meanwhile.
Shards that have no quorum without this node come first, [in the order of its seats](restart-cost.md).

A replica whose repairs keep failing loads its own store again, if its logged batches lead from there to the sealed cut.

A WAL record counts as damaged if it fails its checksum, or was written for another place.
