# Noticing and mending damage in archives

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

A page list still comes whole from one source. If all copies are damaged within the steps that make up one shard's list, that shard [stays refused](bugs/damaged-page-lists-never-mend.md) until the next epoch that stored its whole list.
