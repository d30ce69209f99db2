# Noticing and mending damage in archives

The salvage of logs and the piecing that are described here have been deleted, since [an index is now built again from its objects](buckets.md#the-index-is-disposable).

Testers, who were models, showed that [damage to a log passed for a torn tail](bugs/bit-in-archive-log-drops-epochs.md), and that [two damaged archives never mended](bugs/two-damaged-archives-never-mend.md).
The aim: damage is reported, its files stay, and it is mended if the copies together have the data. No option was timed.

## Telling damage from a torn tail

| Option | Outcome |
|---|---|
| Trust the synced offset that each chunk of Pebble's log carries | This was the first guess. Pebble looks at it only in later blocks of 32 KiB, and by its code the offset leaves out whole blocks. It cannot show a log that is cut short or gone |
| Sync a second file with the volume's end, at each epoch | It doubles the syncs, is a new format, and goes back with an old copy of the disk |
| Compare with the last report, which the sealers keep | **Chosen.** It costs nothing, and is just what is promised. The window is held for the epochs after it |

A bad record of the manifest loses epochs in the middle, or those of a closed volume. Counting the roots finds that.

## What a damaged log still gives

Stopping at the damage loses every later epoch, which can be many hours of a quiet registry. Two archives with a bad bit each would then lose all from the later bit on.
Since all that is served is checked against a root, it is safe to skip the bad record and replay the rest. Pebble cannot do that, so it is shown a copy of the log in memory.
The first parser knew only the long chunk header, and salvaged nothing from a database's first log, which has short ones.
It also brought back an epoch that a power cut had left with holes, which the test of power cuts caught. So a hole in the last epoch ends the log.

## Mending from several damaged copies

| Option | Outcome |
|---|---|
| Halve the set of pages until one peer gives each part | Not built. It fails if two large values of one page are bad on different archives |
| End a reply at the damage, and go on from that key with the next source | **Chosen.** It works record by record, and replies could already end early |

## What no copy has whole

A table of shards, a page list and a page are each made of records from many epochs. Two archives that have each lost another of those [could give none of them](bugs/damaged-page-lists-never-mend.md).

| Option | Outcome |
|---|---|
| Send an epoch's edits as they are stored | Not built. It does nothing for the table, nor for a copy that starts after both losses, as it does once earlier epochs have expired |
| Try each mixture of the archives' answers | Not built. Each try costs a pairing or a commitment, and the mixtures grow exponentially |
| Send each record with the epoch that stored it, and take the newest that any volume has | **Chosen.** It is one rule for ranges, openings, steps and rows, and the result gets the usual check |

It is tried only after the plain requests have failed. An archive that lies can then keep the thing from being made, but cannot have a false one stored.
The property test found that a volume which has lost a step can give the true digests with false fences, so the list is also pieced together when its rows fail.
Archives run on plain goroutines, so the seed of their property test fixes the faults but not their timing.
