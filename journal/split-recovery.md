# One cure for four losses at a split

## The problem

The simulation found four ways to lose the upper half of a split (simulation.md). In each, that half existed on a node only
as its parent's batches in the WAL, and a restart did not replay them. Each got a patch of its own:

1. A half waits for its whole line of parents to be replayed.
2. A half's sealed position proves that the split was sealed, to a node that missed the notice.
3. A split's mark is logged at once.
4. A shard that has left the node still replays its splits.

We had guessed that one rule would end all four: **store the half before it attests anything**. With the page store a
commit is durable when it returns, so the rule is now five lines. We built it.

## How it was measured

Each patch was taken out in turn, with and without the rule, and the four directed tests ran on 12 seeds each. At first that
showed almost nothing, since the store now has a split milliseconds after its seal. So the commit of a split was then held back
for 8 s, as a store that is behind would. These are the runs that lost the half.

| Patch taken out | Prompt commit | With the rule | Commit held back | With the rule |
|---|--:|--:|--:|--:|
| None | 0 | 0 | 0 | 0 |
| 1 | 0 | 0 | 12 | **0** |
| 2 | 12 | 12 | 12 | **12** |
| 3 | 0 | 0 | 11 | **0** |
| 4 | 0 | 0 | 0 | 0 |

With the rule and the held commit, the third test also ran out of patience on 5 seeds, whichever patch was out. The two runs
that we read were still waiting for a write to the new half, and had not reached the loss of the disk.

## What we learned

The guess was half right. The rule ends cases 1 and 3. It cannot end case 2: a node that attests a split and dies before the
notice has nothing to store yet, and its WAL is one of the two copies. Case 4 is that node again, after its parent has moved
away. Its test no longer reaches it with this store, so for that we have only the argument.

To end all four, a node would have to store both halves before it attests the split. The store would then hold unsealed
state and have to take it back, which is the very thing that R9 spares it.

So the rule would replace two patches of a line each by one of five, leave the two larger ones, and make a new half's writes
wait for the store exactly when that is behind. **The patches stay.**

## Tests

With a prompt store, the four directed tests could lose the half only without patches 2 and 3. `lagging_test.go` holds the store back, and has a test
for patch 1 and for each part of patch 4: the replay of a shard that is no longer listed, and its not being dropped before that. Since the sealers list
a found shard again, the first part alone no longer decides a loss, so its test keeps the node from reporting what it found. `scripts/sabotage.sh` takes each out.
