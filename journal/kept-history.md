# Every version of a key

A key was swapped and swapped back during six minutes in which its owner was away, and `watch` reported skipped epochs and no changes.
An archive would show it, but only to a reader who replays every epoch. A phone needs one proof. [docs/history.md](../docs/history.md) has the rules that came of this.

## Where versions live

| Design | Result |
|---|---|
| A version number and a previous hash in the leaf | Not built. Released verifiers break, deletes need tombstones, and old versions need their own storage and repair. |
| A separate key space | Not built. Each write needs two shards. |
| Records beside the key, stamped by the plain batch | A batch does not know which epoch will seal it. The model in `research/transactions/protocol` showed misdated versions. |
| **Records beside the key, written by an offer** | An offer is sealed in one known epoch or never. Proofs, repair, archives and exports needed no change. |

akd and Parakeet also prove whole histories and rely on auditors, but have no ranges. That is from memory and akd's documentation.

## What changed from the first plan

| Question | First plan | What was built, and why |
|---|---|---|
| Opting in | Enable the prefix, and prove it empty before and after | If the second proof failed, the prefix would be kept for ever with a planted version that nobody could delete, and a repeated command could not tell that from honest use. So the prefix is closed, proven, and only then kept or opened again. A restore uses the same closing for its last comparison. It takes 11 s, of which 8 are the age that a batch may have. |
| Which prefixes a batch is applied with | The notice's, at the judged epoch | A replay and a node without sealers have no such list. The batch names them, and backups compare before they attest. |
| A plain write as a part | | It keeps the write's digest, so its signature, its id and released clients work as they are. |
| Listings | Fetch the versions, and drop them | A limit of 20 would take 5,000 requests past a key with 100,000 versions. The verifier now steps over a key's remaining versions between segments, and ignores cells beyond the limit, so that a client can ask for more than it wants. The receipt names the prefixes, since otherwise a longer config would change what it means. |
| Receipts of histories | | They are range receipts, which a verifier knows by their bounds. One under a root from before the prefix was kept is shown as a plain range: a publisher could have written those records. |
| `--as-of` before the history began | Absent | The key may have existed, and been deleted before the opting in. It is an ordinary read of that epoch. |
| An export's prefixes | | At first we took those that the config lacked from a node's status. One node could then have had a restore bless false versions. It now only warns. |

Prefixes that the sealers sign would spare operators the handing out of configs. That needs a new signed statement in both verifiers, and was not tried.

## Many writes at once

A shard seals 1,024 of these writes an epoch, while credit lets a publisher send hundreds of times as many. Of 20,000 sent at once from TypeScript, 10,784 ended `overloaded`.
Both clients now keep 2,048 under way for each shard, and a primary refuses at once beyond 3,072, so that none waits past its sender's patience.
The planner counts each as 20. An import of 60,000 random keys into one shard took 43 s, in which the registry split 11 times. Appends do not spread: a copy of 20,000 sorted keys took 44 s, and `delete --prefix` took 16 s for as many that had been written at random.

## What the simulation found

Its model derives the versions from the difference between two epochs, whatever wrote the key, while a publisher tries to forge them. 1,000 seeds showed no wrong version.
Three lost a spill file after a restart. We suspected the store's sharing of those files, but the simulated `MkdirAll` replaced a folder that another job had just made.

The first test of a late batch from before a closing passed without the rule that it was for, because a failover ended that batch first.

## Figures

Five nodes, three sealers and the reader shared three cores of a busy machine. Values have 64 bytes, and the long histories were loaded as a restore would.
Each figure is the median of five runs in ms, with the worst in brackets, or of three for TypeScript's `history`. A command includes its start.

| Versions of the key | 3 | 1,000 | 100,000 |
|---|--:|--:|--:|
| Go `History` | 1.0 (4.2) | 3.5 (4.1) | 121 (136) |
| Go `GetAsOf` | 0.9 (0.9) | 1.0 (1.3) | 1.0 (1.2) |
| TypeScript `history` | 15 (20) | 41 (44) | 2,482 (2,547) |
| TypeScript `getAsOf` | 10 (13) | 9 (9) | 9 (15) |
| `history --json --save` | 19 (23) | 28 (30) | 213 (224) |
| `get --as-of` | 18 (18) | 21 (27) | 30 (33) |
| `verify` | 16 (19) | 20 (24) | 267 (299) |
| The receipt, in bytes | 900 | 69,955 | 6,965,399 |

Listing those three keys took 10 ms in Go, 66 in TypeScript and 35 by the command. A watcher holds a hash of each version: for these it started in 93 ms in Go, and in one run in
2.1 s in TypeScript, where its state of 5.5 MB took 93 ms to save and 282 to resume.

A plain write pays one search of the prefixes on its primary: 3 ns with none, 8 with one and 23 with 64. On a quiet machine, `scripts/bench.sh six-core` with 128 shards and 20,000 writes a second sealed
7,036, 7,007 and 8,006 for each CPU-second before, and in turns with those 7,194, 8,535 and 8,393 after. No prefix was kept, and the difference is the machine's drift.

## Not done

- No version can be erased. A signed operation could replace one by its hash, and H6 allow just that.
- `record` and `chaos` write under no kept prefix, so faults under history are tested in the simulation alone.
- The C library and Python hide versions in listings, but have no call for a history.
