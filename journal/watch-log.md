# A watch's cost goes with its changes

`watch --state` rewrote its whole file for each epoch, and held all of a step's values in memory, several times over. A step must still be saved before it is printed
([the reason](bugs/watch-resume-keeps-deleted-key.md)), and printed only once all of it is proven.

| Option | Result |
|---|---|
| Save only keys and hashes, and fetch the values while printing | Not built. After a crash and a long absence the values cannot be proven any more |
| Append each changed page whole | Not built. A page has about 90 records, so a change would cost 6 KB |
| An embedded database | Not built. The client would depend on it, and the state is only ever read whole |
| A log that ends at its first broken entry | Not built. Damage to a step that was printed would look like a crash, and the older state would not fit the reader's copy |
| **A log whose head says how much was saved and printed** | Chosen. It takes three fsyncs for a step, as before |

The log is rewritten once it has doubled, and a watch that ends leaves the plain state, which `ParseWatchState` reads.

## Measured

Three nodes and the watch shared four busy cores. The builds ran in turns. The first two loads resume from beyond the window.

| | Before | Values fetched within each batch | **In a stage of their own** |
|---|---|---|---|
| 2,000 values of 100 kB: peak MB | 1,292; 1,312; 1,244 | 78; 93; 83 | 337; 340; 299 |
| 500,000 values of 200 bytes: peak MB | 1,383; 1,442; 1,429 | 395; 377; 479 | 423; 480; 452 |
| The same: seconds | 20.3; 10.8; 10.0 | **25.5; 23.6; 21.6** | 12.9; 8.4; 5.8 |
| Seven epochs of 20 writes a second on those: MB written | 315; 316; 285 | | 63 each, nearly all at the start and the end |

The first try bounded memory best, but a watch that began on an empty prefix has one batch, and so asked for one reply at a time. Sixteen requests for values now run at once,
and each may hold a part and a reply.

## Range deletes

`delete --prefix` removed those 500,000 records in 7.9 s, and a single one in 1.9 s. The range is given by flags, since `delete A B` would read as two keys.
A range with no end is refused, as is any empty flag, which is what an unset variable gives.

## Where a step waits

A step's values wait in the state file, which grows by the changes and is rewritten once it has doubled. Without `--state`, a step of over 32 MiB waits in a temporary file.
At Ctrl-C, an `import` that reads a watch finishes the lines that were printed.
