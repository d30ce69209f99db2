# Upgrading from v0.1.0, and files from later releases

## Files from a later release

v0.1.0 took a store in the next Pebble format for damage, and salvaged it: on all three replicas 6 MB of tables
became 9 KB. The cause is general. Anything that can be fetched again has a path that reads "cannot parse" as
"damaged", so we went through every file that the program reads.

| File | v0.1.0 with a later version of it |
|---|---|
| Store: Pebble's format | Salvaged down to nothing |
| Store: a shard's position or request ids | Repaired from a peer, over the original |
| The opening key's manifest, on nodes and sealers | Fetched again, over the original |
| A part of an export | Fetched again by a repeated `export`, over the original |
| An entry in a sealer's log | Stopped, but only after rewriting the log |
| An export's manifest, the state of `watch` | Stopped, and called the file damaged or foreign |
| WAL, archive, `process.json`, `registry.json`, `client.json`, a ceremony's transcript | Stopped, as it should |

All now stop with `codec.ErrVersion`. The rule is that a wrong version under a good checksum is not damage. An
export's files start with a line of text that has no checksum, so a flipped bit there can pass for a later version. That
errs on the safe side: the user is told, and deletes one file.

## Keeping v0.1.0 out

v0.1.0 cannot be changed, so the refusal has to be one that it already makes.

| Option | Why not |
|---|---|
| Leave a Pebble store whose format row says 2 | v0.1.0 opens it for writing first, and it would have to stay for ever |
| Make `data/store` a plain file | A folder cannot become a file in one step. Killed in between, v0.1.0 would start empty and trim the WAL |
| A WAL segment of version 2 | The store is opened before the WAL |
| **Version 2 in `process.json`** | Chosen: one rename, read before even the lock is taken, and it covers sealers, `serve` and `dev` |

The version goes up only after the old store has been opened read-only. If that fails, v0.1.0 can still salvage it, so
the conversion needs none of the old salvage code. If an operator puts an old `process.json` back, v0.1.0 finds no
store, as after a wipe, and does not touch `data/pages`.

## The conversion

| Option | Why not |
|---|---|
| Let each node fetch its shards from the others | All three replicas are old at once, and a repair brings no history or pins |
| Copy everything, then delete the old store | Needs a second store's room |
| Read the tables with the old salvage code, and delete each when passed | Keeps 500 lines of table parsing |
| **Read through Pebble, and excise what is converted** | Chosen: an excision writes only the manifest, and frees each table with its last row |

Both stores keep rows by key and batch, so rows and steps are copied and nothing is hashed. The node then recomputes
every commitment, as at any start (R10). So a fault in the conversion cannot give a wrong answer. We first took that to mean that a
damaged block can be skipped, [which lost data](bugs/upgrade-deletes-unread-store.md). The halves of a split shared rows in the old store, so each shard takes those of every
range that it had, up to its last batch with that range. A file lists the finished shards. The WAL is left as it is,
since old batches are still read, and their bytes are in the hash chain.

Request ids are dropped, because signed writes changed their fingerprints. A retry from before the upgrade ends as
`unknown`, which is safe.

One node with 3.2 million records and 32 epochs, on a busy 32-core machine, one run a row:

| Disk | Old store | Result |
|---|--:|---|
| Ample, killed twice | 985 MiB | 7 s in all. Peak 520 MiB above the start; the new store took 1,247 MiB, a third of it log that was not yet folded |
| 300 MiB spare, in memory | 973 MiB | 3.9 s. The new store took 978 MiB, since it folds sooner when room is short |
| 150 MiB spare, in memory | 973 MiB | Stopped with "the disk is full" at the eighth of 64 shards |

On three 8-core machines with 39 million records each, old stores of 17 GB with 7 GB free were converted in 38, 39 and 41 s, and the
registry was ready a minute after it had stopped. One node's disk peaked 3.5 GB above its start, and ended 2.7 GB below it.

We had guessed that one group, a sixteenth of the store, would be all the room needed. But each of the old store's
recent flushes spans all keys in files of 16 MiB or more, and a file goes only with its last row.

The test that crashes the conversion at every disk operation found one fault, in Pebble's own order of writes: it
creates a manifest and the marker that names it before it syncs the folder, so a crash can keep the marker alone. v0.1.0 would
have salvaged that. The conversion syncs the folder after each new file.
