# The final check, on one machine

Every promise of the mission, the README and docs/ was listed afresh, without reference to the tests, and then
matched with something that would fail if it were broken. No run lost a write or gave a wrong answer. The check
found one fsync that no sealer test guarded, and four statements to correct. Runs on real machines are in
[performance-cluster.md](../docs/performance-cluster.md#faults-under-load).

## The runs

Each commit's runs went side by side on 12 shared cores, with seeds not used before. `chaos` had its default load
of 200 writes a second, and 2 cores and 512 MiB a process. Seed 9004 had `--shards 8192 --slots 4 --nodes 8`, 3 cores and 1 GiB.

| Commit | `chaos` seed | Minutes | Faults | Sealed writes | Proofs | Splits / moves | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| `149d723` | 9001 | 4 | 38 | 37,942 | 172,383 | 121 / 377 | 0 |
| | 9002 | 4 | 33 | 38,800 | 173,334 | 122 / 607 | 0 |
| | 9003 | 4 | 31 | 40,235 | 177,024 | 128 / 494 | 0 |
| | 9004 | 4 | 23 | 47,407 | 216,593 | 0 / 4,051 | 0 |
| `d6a7b86` | 9101 | 3 | 26 | 29,832 | 134,512 | 94 / 335 | 0 |
| | 9102 | 3 | 25 | 29,752 | 133,356 | 97 / 298 | 0 |
| | 9103 | 3 | 28 | 28,717 | 130,094 | 96 / 303 | 0 |

In the first four, each of the 27 kinds of fault came at least three times. Simulation seeds 500,001 to 501,000
passed at `149d723`. Seeds 600,001 to 600,500 passed at `d6a7b86`.

"By hand" below means the installed program from a fresh clone of `149d723`, against `dev` or `init` clusters.

## The five promises

| Promise | What the history checker requires | By hand |
|---|---|---|
| Durable and sealed | For each acknowledged write, a proof at its epoch, and proofs from two nodes' own replicas, also after a restart with the nodes cut off from each other | After `kill -9` of all eight processes, all three holders proved the last write |
| Exact roots | One signed root for each epoch, no gap, rising times, a log that only grows; commitments add up; records give the commitments | `audit` and `audit --full` passed before, during (`audit` only) and after faults |
| No guessing | A shard without a quorum keeps its commitment and refuses, while roots go on | With two holders under SIGSTOP, epochs went on with one root, `status` counted one shard, a write in flight exited 6 and the next 4. The refused one never appeared |
| Only good proofs | Every proof verifies for the epoch asked, and fits one order of the key's writes | A wrong root exited 5. Future epochs and those outside the window exited 4 |
| Recover, then serve | Only the effect: a restarted node's proofs are judged like any other | With `data_dir` emptied, deleted or replaced by an old copy, `command` ran, the node refused with `recovering`, and after 2.2 to 2.6 s it proved the newest value. It never gave the old one |
| A fault costs only time | The cluster is whole after each fault, and no process ends unbidden | A sealer that was wiped and then restored carried a majority. Without a majority reads went on and a write exited 6; `--retry-of` then sealed it |

What the history checker cannot see:

- **A missing fsync.** It kills processes and cannot cut power. The simulation checks durability at each attestation.
- **The recovery check itself.** Good proofs do not show that it ran. `scripts/sabotage.sh` removes it in the simulation.
- **A flaw in the verifier.** It uses the same `verify` package as the client. The forgery tests and the TypeScript verifier cover that.
- **Time.** It reports the longest root gap (8.7 s in the first four runs, which also stop most sealers) and sets no limit on it.

## The other promises, by hand

| Promise | Tried | Found |
|---|---|---|
| The README's commands | `demo` and the second block as written, through the offline `verify` | All work |
| Commands and JSON fields | `put`, `delete`, `get`, `range`, `root`, `verify`, `import`, `audit`, `status` and `bench`, with conditions, `--epoch`, `--root`, `--node`, `--save`, `--hex`, `--limit` and `--keys-only` | As documented |
| Exit codes | Each of 0 to 7; 7 by three racing writes | As documented. `status` exits 1 when no sealer leads, which the manual now says |
| Limits | Keys of 0, 1,024 and 1,025 bytes; values of 0, 1 MiB and one byte more; bytes that are not UTF-8 | Kept or refused as stated |
| No node holds everything | `get --node` on five nodes | Three prove, two refuse with `not_held` |
| A receipt needs only the registry key | A config with nothing else, the cluster stopped; a cut receipt; another registry's key | 0, 5 and 5 |
| `import` | CSV with a byte-order mark, CRLF and a repeated key; TSV; bad JSON lines; standard input | The last line wins, and bad lines are named |
| `bench --trace` | The manual's sample; 3,500 mixed lines in two parts, from a file and standard input; a bad line | No wrong answer; the bad line is named |
| `dev` reopens and stops | SIGTERM, then the same folder | No process is left, and the records are there |
| Backups | `export`, `verify-export`, one bit flipped at five offsets, `restore` into a new registry | Each flip exits 5; all 338 records come back |
| Publishers and monitors | A write outside the prefix, one after `revoke`, and `watch --prefix` | Both refused; the one good write is shown |
| Operators | A ceremony of two, `init`, `serve`, `ready`, `pin`, `join`, `drain`, `remove` | A pinned epoch outlasts the window and the moves, until `unpin` |
| The manual's references | Every relative link and anchor, and every file, test and flag that it names | One link led to the wrong page |

Not checked here: the speed and size figures, macOS, the browser client, witnesses, mirrors, certificate renewal, the
replacement of a sealer, and `scripts/test.sh` as a whole.

The README said that any range is checked in under a millisecond, which holds only for short ones, and that a write
takes up to 3 s, which does not hold in a failover. Both are corrected.

One false alarm: `verify-export` passed a part into which a `Z` had been written. That byte had been a `Z` already.

## Tests that were changed after they failed

**`TestDamagedReplicaBecomesPrimary`: as strict.** The added wait requires a live primary before the test chooses whom
to kill. It removes no assertion, and the damaged node must still lead and prove a new write. Since an earlier
change, the test also lets that node recover first, so it does not show a grant to a node that is still damaged;
`TestForgedStoreIsRepairedBeforeItAttestsOrLeads` is the test for that.

**`TestSealerOnAFullDiskEndsAndReturns`: sound, for a weaker behaviour.** Its first form, which expected the sealer to
stay up, was never committed, so the two cannot be compared line by line. No promise needs a sealer to stay up, and
the manual says that it exits. The test requires three exits for lack of room, an acknowledgement from every shard
meanwhile, then a majority that needs that sealer, and a clean history.

**The sealers' tests in `internal/sim`: as strict.** No limit or assertion changed. `servesHistory` no longer isolates
its sealer, but a call outside a job reaches nobody, which comes to the same. Messages are now reordered more, and
writes torn. A power cut used to lose every unsynced write and now does so one time in three, which could have hidden
a missing fsync, so three were removed in turn, before the port and after it.

| fsync removed | Before | After |
|---|---|---|
| Of a file | Fails | Fails |
| Of a folder | 9 tests fail | 7 tests fail |
| Of the root log, before a compaction | **Passes** | **Passes** |

The last is an older gap, in the tests and not the code. `TestRootsOutlastAPowerCutAfterASnapshot` now cuts all
sealers' power after a compaction, and fails without that fsync.
