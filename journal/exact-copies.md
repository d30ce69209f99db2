# A copy is exact, or it says how to mend it

Testers left a copy wrong in six ways: a recovery of its registry, with `--into` and with a pipe; the advised restart with `--catch-up`; a state from a backup; a run without `--into`; and an old state with a new registry.
The bookmark had one number, the epoch up to which the copy had every step. It did not say what else the copy might have, nor in which of the copy's own epochs that was true.

## The design

A **mark** now has three things:

- The end of the steps that are in the copy.
- The end of those that may be. A step is noted before its first write, with no sync. Between the two ends, only a step to each epoch names every key that may be wrong.
- Up to 24 pairs of a source's epoch and the copy's, sparser with age, so that a mark fits in one sector. After 100,000 steps, a loss of N makes the advice go back by at most 3N more.

The bookmark holds the mark, a confirmation is the mark, and the state carries the last one that had changes. A stop leaves the mark in a file of its own, where the run that mends the copy finds it by its source, its keys and its first epoch.

| Option | Remarks |
|---|---|
| Compare the copy with the source, and write the difference | It would mend every case with no advice, and with no old epochs. But it must delete what the source lacks, which may be another writer's. A pipe's reader cannot ask for values either |
| Keep the bookmark in the copy | A recovery would take it back with the records. It needs a key that the user has not asked for |
| Make every run that begins with `--since` step through each epoch | It needs no memory of gaps. It would refuse a copy that a restore has left exactly at a pinned epoch |
| Stop whenever the bookmark is missing | `--into` in a container without a volume would stop at each restart. So the state carries the mark |
| Keep the copy's signed root as `KnownRoot` | Epochs suffice, since a hand-over says which are lost, and a root does not fit in a sector |
| End the copy at any `OnLoss` | An idle copy asks for roots, so it would stop at recoveries that have lost none of its writes |

## What the model found

`TestACopyIsExactOrSaysHowToMendIt` runs the real state, confirmations and bookmarks against modelled registries. A seed draws kills, unread runs, purges, recoveries of either side, states that are put back and lost bookmarks. Its operator follows the advice, sometimes late and sometimes with `--catch-up` all the same.
The first design failed it twice.

1. The copy was recovered between the advice and the run that followed it, so the advised epoch no longer held. That showed in 2 of 45 seeds. The gap's file now has the pairs too.
2. A recovery undid the emptying of a copy that was being made anew. That showed in 38 of 3,000 seeds. After a stop, `--initial` now requires the watched keys to be gone, which also catches a user who forgot.

After both changes, 1,500 seeds passed. The test keeps 90.

## Costs

- `--into` now keeps a bookmark, which is one more sync for each step. A step with changes adds a mark of up to about 400 bytes to the state.
- Each run asks the copy for a root at its start, and every 10 s.
- A state that `--into` or a pipe has used cannot be read by release 17d23150 afterwards.

## Doubts

- A state that is put back together with its bookmark, as from one snapshot of the whole machine, [looks sound](bugs/copy-trusts-an-old-bookmark.md). Only a mark in the copy could show that.
- A recovery of the source in the middle of a gap always ends in a copy that is made anew, since the lost epochs cannot be stepped through.
- Without a bookmark's folder, the run that mends a copy is not checked.
