# The final checks

There were five. [The second](#the-second-check) followed the work on speed, and found two faults in recovery.
[The third](#the-third-check) followed the work on mirrors, moves and memory, and found one in the Go client.
[The fourth](#the-fourth-check) followed the new store, signed writes and the write stream, and found four.
[The fifth](#the-fifth-check) followed the work on dense nodes, catching up and hot shards, and found a stall and an overrun of memory.

## The first check

Every promise of the mission, the README and docs/ was listed afresh, without reference to the tests, and then
matched with something that would fail if it were broken. No run lost a write or gave a wrong answer. The check
found one fsync that no sealer test guarded, and four statements to correct. Runs on real machines are in
[runs-v0.1.0/many-machines.md](runs-v0.1.0/many-machines.md#faults-under-load).

### The runs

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

### The five promises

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

### The other promises, by hand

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

### Tests that were changed after they failed

**`TestDamagedReplicaBecomesPrimary`: as strict.** The added wait requires a live primary before the test chooses whom
to kill. It removes no assertion, and the damaged node must still lead and prove a new write. Since an earlier
change, the test also lets that node recover first, so it does not show a grant to a node that is still damaged;
`TestForgedStoreIsRepairedBeforeItAttestsOrLeads` is the test for that.

**`TestSealerOnAFullDiskEndsAndReturns`: sound, for a weaker behaviour.** Its first form, which expected the sealer to
stay up, was never committed, so the two cannot be compared line by line. No promise needs a sealer to stay up, and
the manual says that it exits. The test requires three exits for lack of room, an acknowledgement from every shard
meanwhile, then a majority that needs that sealer, and a clean history.

**The sealers' tests in `internal/testing/sim`: as strict.** No limit or assertion changed. `servesHistory` no longer isolates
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

## The second check

After `1c4a247` the write path, the store, the curve code, HTTP, mirrors and start-up were rewritten for speed. The
promises were listed again before the section above was read. No run lost a write or gave a wrong answer. Two faults
kept a node from recovering, and both are fixed.

### What was promised, and what judged it

The first check ran `chaos` at 200 writes a second, which flushes little and never compacts, evicts or mirrors. So this
time `bench` ran beside it. Reading the recorder showed what else it leaves out: values over 20,000 bytes, long keys,
pages that are emptied, ranges across shards, and refusals inside the window. A throwaway **model client** covered those.
It wrote seven patterns of keys (ascending, descending, random, 1,000 bytes long, prefixes of each other, values up to
1 MiB, constant overwrites), with conditions and deletions of whole pages, and compared records and ranges at old and new
epochs with an exact copy.

| Promise | Judged by |
|---|---|
| Durable and sealed | `check`, `bench` and the model client. For the fsync, the simulation and power cuts on real machines |
| Exact roots | `check`, with every shard recomputed at the end of each run |
| No guessing | `chaos`. By hand, with two holders paused: exit codes 6 and then 4, roots on time, and the refused write never appeared |
| Only good proofs | `check` verifies every proof. The model client shows that a verified answer is also the one that was written |
| Recover, then serve | `scripts/sabotage.sh`, which caught all four removals. By hand, a wiped node refused 15 reads with `recovering` and then gave the newest value |
| A fault costs only time; nodes resume by themselves | `chaos`, and the run by hand below. **Both bugs were here** |
| At most once under one id; conditions; no read goes back | `check` and the model client |
| The window and pins, across restarts (R16) | Without faults, none of 12,729 reads up to 70 epochs back was refused. A pinned epoch's 231,065 records hashed the same after two restarts of everything, rot, full disks and over 300 epochs |
| Damage is found and mended, and only where it is | Bits flipped in every table of a running node; a table cut short and one deleted under another. Only those two logged damage, and `audit --full` passed throughout |
| `watch` shows every change | Through that same run, all 58,722 keys that it reported ended as a range proof had them |
| Commands, exit codes, limits, receipts, `import`, `export` | By hand, as in the first check |
| The HTTP API, now on a server of our own | By hand: `HEAD`, HTTP/1.0, a preflight, chunked bodies, `Expect`, 50 pipelined requests, a 100 kB address |
| Operators, publishers, witnesses, restores, the browser client | Only `scripts/test.sh` |
| The memory budget | Sampled in one run. **Not kept** at the least budget then: see below |

Not checked: the figures for speed and size, and macOS.

### The runs

Each had four or five cores for the cluster and all its clients, on a busy machine. *Release* is `CGO_ENABLED=0`.

| Commit | Seed | Build | Cluster and load | Minutes | Faults | Recorded writes | Proofs | Splits / moves | Violations |
|---|--:|---|---|--:|--:|--:|--:|--:|--:|
| `568c61f` | 9101 | Release | 256 MiB; 2,000 writes a second of 600 bytes; 1 GB on a node | 10 | 48 | 69,049 | 303,694 | 198 / 1,313 | 0 |
| | 9102 | cgo, no AVX-512 | 2,000 reads a second of one prefix | 10 | 84 | 52,437 | 231,378 | 53 / 373 | 0 |
| `3358818` | 9103 | Release | A hot shard, whose five mirrors came and went | 9 | 81 | 53,360 | 294,099 | 0 / 44 | 0 |
| | By hand | Release | 192 MiB; rot, lost tables, full disks, restarts | 7 | 7 | 34,649 | 140,480 | 88 / not counted | 0, and **a hung node** |
| `4fe3821` | 9104 | cgo | 1,024 shards, 1 GiB, 2 s epochs; 4,000 writes a second | 9 | 49 | 63,406 | 291,403 | 348 / 2,582 | 0 |
| | 9105 | Release, no AVX-512 | 128 MiB; 3,000 ascending writes a second; mostly disk faults | 9 | 28 | 44,011 | 149,249 | 27 / 85 | **`no_progress`** |
| `2c8b7ea` | 9105 | The same | The same, after the fix | 9 | 40 | 46,618 | 209,736 | 28 / 143 | 0 |
| `fe85edc` | By hand | Release | As the first by hand, after the fix | 4 | 7 | 21,731 | 90,210 | 85 / not counted | 0 |
| `56081b3` | 9106 | Release | A hot shard with mirrors; 5,000 reads a second | 6 | 54 | 30,135 | 181,584 | 0 / 26 | 0 |
| | 9107 | cgo | 256 MiB; 1,500 writes a second of 600 bytes | 6 | 46 | 36,288 | 161,230 | 145 / 535 | 0 |
| `a33f2cb` | 17561 | Release | 600 writes a second, with mirrors allowed from 20 reads; eight cores | 3 | 28 | 74,176 | 352,183 | 169 / 368 | 0 |

Beside those, the runs of `bench` that reached their end had 5.9 million writes sealed, and the model client 1.4 million,
with no wrong answer. The simulation passed seeds 700,001 to 701,500 at `568c61f`, 720,001 to 720,800 at `fe85edc`, and
730,001 to 732,000 at `56081b3`. From a fresh clone of that last commit, `demo` and `scripts/test.sh` passed as the README
has them, with the saved data directory and proofs of `internal/testing/fixtures`, which have not changed since `1c4a247`.

### On real machines

These add what one machine cannot show: power cuts, and links that are really lost. Only the checker's totals were
reviewed here, not the histories. `bench` found no wrong answer in any.

| Commit | Cluster and load | Faults | Recorded writes | Proofs | Violations |
|---|---|---|--:|--:|--:|
| `0c493f7` | 3,008 nodes on 232 machines; 80,000 writes a second | 11 machines and then the leading sealer lost power; 24 were cut off | 88,500 | 408,062 | 0 |
| `fe85edc` | 16 machines; 200,000 writes a second, and 100,000 at the last fault | A power cut with the leading sealer, a pause, partitions both ways and one way, a slow disk, a wipe, and a power cut of all 16 | 172,756 | 795,159 | 0 |
| `a33f2cb` | 15 machines in three sites 80 ms apart; 150,000 writes a second | A site with two sealers was cut off | 38,222 | 170,097 | 0 |

After the second, `audit --full` recomputed the root from all 43,961,907 records. `record` does not judge that a shard
without a quorum stands still, so that promise rests on `chaos` and the simulation.

### A node that started on a full disk never came up

A node was killed and started while its disk was full. Two minutes after the disk had room again it still answered "the
process is starting", on most of a core. Pebble flushes while it opens, and retries that for ever; the failed write had
left its manifest unusable. Every test had filled the disk under a running node.

| Option | |
|---|---|
| Delete Pebble's empty logs first, so that it has nothing to flush | Rejected on reading: that flush also writes a new manifest, which makes durable one whose fsync had failed |
| Wait for room | Opening cannot be cancelled, so the node would ignore SIGTERM |
| **Exit, as a sealer does** | `serve` starts it again until there is room. Until then it serves no proofs |

### A wiped node repaired in circles

With seed 9105 a wiped node was not whole after four minutes. It had made 104 repairs for 26 replicas, and its unready
replicas went from 24 to 2 and back to 20. Batches gather behind a repair. When they filled the node's room it dropped
every shard's batches, so the sound replicas fell behind and needed repairs too. Now it gives up what the largest repair
has gathered, and only that shard is repaired again. Replicas that wait for a repair no longer keep sealed batches.

| | Before | After |
|---|--:|--:|
| `TestSlowRepairCostsOtherShardsNoBatches`: repairs of the sound shard | 6 | 1 |
| A wipe of 24 replicas at 128 MiB, of 1.5 million records under 6 MB/s of writes, once each | 78 repairs, 22 s | 27 repairs, 8 s |
| The same at 192 MiB and 700,000 records, twice each | 24 repairs, 3 to 4 s | 24 repairs, 3 s |

The passing run of seed 9105 shows less than these do, since a seed does not fix the timing. It was still slow at its end:
one node took 109 s, and in a profile spent 45% of its time collecting garbage and 3% repairing. Nodes held up to a million
records in 128 MiB, under a third of what the manual asks for. In the first run one such node peaked at 324 MiB. [memory.md](memory.md) has the causes and the fixes.

One false alarm: the model client first reported records that it had not written. They were the recorder's, which draws
keys inside a shard, and shards had split inside the model's prefixes. It now passes over keys that it never sent.

## What the checks had left open

| Doubt | Found | Done |
|---|---|---|
| A sealer's shares of open files added up to 117% of its limit | With 512 files, a flood of every port at once ended it. A node's shares did not fit either | One table divides the limit for each role, and leaves an eighth. The same flood holds 457 files. Nodes keep their two thirds of a sealer's |
| The weights of a node's checks for faults have 4,096 draws, and once had 2^24 | The manual gave no figure, and a comment guessed "once in 1,000". The draws give 4,032 values, none zero and none more than twice, so a miss has a chance of 1 in 2,048 at most | The weights stay: no client relies on them, and one bad point never passes. The manual states the bound, and a test counts it |
| The systemd unit had never run | `systemd --user` refuses to start on a machine that was not booted with systemd, as the test machine was not | **Still not run.** The manual says so |
| The manual, followed on seven loopback addresses | Waiting for six machines one by one took 52 s. `serve` started a replaced sealer again for ever. `drain` did not say what it waited for in its last five minutes. The list of machines refused semicolons, and took an empty row for a machine | All mended. `import` already read a spreadsheet's CSV; it now also takes Excel's `sep=` line, and names a title row or a workbook as the cause |

## The third check

After `355b710` came mirrors that are granted between seals and fed through a tree, floors by key in the client, moves
of all three seats at once, and the memory budget. The promises were listed again, and checked on one machine in two
passes: from `b2a3d3f` while the code still changed, and at `8627fbd`. No run lost a write or served a false proof. A
read could go back by an epoch, and a node named too little memory. Both are fixed.

### A second checker

`chaos` picks its victims at random and its load is even, so it seldom meets a feeder or a moving shard. A throwaway
**model client**, which shares nothing with `internal/testing/history`, aimed its faults by the shard map. Each key had one
writer, whose conditions held only if nothing was applied twice. With one acknowledgement left out of its model, it failed.

| Promise | What it required |
|---|---|
| Durable and sealed | Every record and range equals the model at its epoch. After killing everything with the nodes cut off from each other, also in the middle of a move, two nodes prove each of 60 acknowledged keys |
| Exact roots | One root for each epoch. Sums were left to `chaos` and `audit --full` |
| Only good proofs; recover, then serve | Each node's own replicas, mirrors included, were asked up to 25 times a second, also while it started |
| A refused write never appears | A last range over all keys, and over each holder's copy |
| No read goes back | Its own floor for each hot key and client, raised by reads, ranges and acknowledgements |
| The window outlasts moves (R12, R16) | After each fault some node proves 25 keys at old epochs, back to ten epochs after the last wipe |
| A fault costs only time | After each fault the cluster is whole, and each mirror of a hot shard proves a new epoch |

Feeders were killed, paused, wiped, and cut off from all or only from their mirrors. Mirrors were cut off from the
sealers, or left with a deposed primary. Primaries and leading sealers died as new mirrors copied. All three members
of a shard were drained at once, amid kills, wipes and partitions.

| Load | Pass | Faults | Sealed writes | Checked proofs; from mirrors | Splits | Mirrors granted | Shards that left all members | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 14 nodes; small hot shards that split | 1 | 24 | 39,306 | 318,228; 214,681 | 16 | 465 | 12 | 0 |
| | 2 | 35 | 43,423 | 349,166; 242,903 | 13 | 431 | 9 | 0 |
| 14 nodes; one shard of 75,000 records, overrun by reads | 1 | 12 | 98,422 | 92,047; 62,868 | 0 | 41 | 1 | 0 |
| | 2 | 16 | 101,631 | 111,846; 72,700 | 0 | 49 | 2 | 0 |
| 8 nodes; 1,500 ascending keys a second | 1 | 23 | 411,769 | 51,394; 0 | 110 | 0 | 129 | 0 |
| | 2 | 34 | 411,553 | 60,235; 0 | 110 | 0 | 246 | 0 |
| 5 nodes of 128 MiB; 5 MB of appends a second | 1 | 18 | 225,811 | 89,256; 0 | 50 | 0 | 0 | 0 |
| | 2 | 20 | 218,012 | 87,522; 0 | 51 | 0 | 0 | 0 |

In the last two runs about 14,000 writes were refused as `overloaded`, and no node's last life passed 110 MiB. In them
4,395 and 12,972 writes stayed `unknown` through three immediate retries, nearly all with `id_too_old`, and their keys
were not judged. R7 allows that. The likely cause, which was not confirmed, is that wipes and restarts of everything
came seconds apart, and ids that a peer supplied are not kept on disk.

### The simulation was too narrow

Its seeds have five nodes at most, so no feed had more than two mirrors and no shard could change all three seats.
`TestWideSeeds` has 7 to 16 nodes and a planner that does both without rest. In
`TestMirrorsServeNothingThatTheirFeederForges` a feeder changes every batch, and its mirrors refuse and are repaired.

| | First pass | At `8627fbd` |
|---|---|---|
| `TestSeeds` | 800,001 to 800,600 | 900,001 to 903,000 |
| `TestWideSeeds` | 810,001 to 810,800 | 900,001 to 900,750 |

All passed. At `8627fbd`, from a fresh clone, so did `demo` and `scripts/test.sh`, and `scripts/sabotage.sh` caught all
four removals. [runs-v0.1.0/faults.md](runs-v0.1.0/faults.md#the-30-minute-run) has the long run of `chaos`, and the failover
times. With a silent node, shards were writable after 4.3 to 4.6 s at worst on six cores, where `2c2cb62` had 3.9 to 4.0 s
on eight. That commit's longest root gap was 2.8 s and this one's 2.1 s, but three tries each show no trend.

### A read went back behind a range

Reading the client found this; no run did. A range raised the floor of the shard at the start of each range in its
proof. If the client's map already had a split that the answering epoch lacked, the upper half kept its old floor, and
for 500 ms a read there could come from the epoch before. A range now raises every shard of the map that it touches.
`TestReadsNeverGoBackBehindARangeFromBeforeASplit` fails without that.

### An outgrown node named too little memory

An import of 300,000 records into four nodes of 128 MiB, with two records a page, took them past their limit of about
44,000 pages. They stopped taking writes and advised 144 MiB. But the writes under way still landed, and took them to
108,000 pages. After a crash all four then refused to start with less than 272 MiB. A node now repeats its advice as
its need grows. **The overshoot remains**, and the manual states it: such a node needs an operator after a crash. With
more memory every acknowledged record was there, no refused one was, and `audit --full` passed.

By hand, with a limit of 256 open files and 300 idle clients on each HTTP port, nodes held 171 files at most and sealers
41, and none ended. A removed node exited with 4 after 7 s, and again when it was started.

### Not checked

- Real machines, and so real power cuts; the simulation stands in for them.
- Over 11 mirrors of one shard in real processes, though a shard may have 128. A feeder that lies, outside the simulation.
- The figures for speed and size, macOS and the systemd unit.
- Backups, publishers, witnesses, the ceremony and the browser client, beyond `scripts/test.sh`.

## Real machines at `8627fbd`

One run on 14 machines, checked independently of the work on the code.
[runs-v0.1.0/many-machines.md](runs-v0.1.0/many-machines.md#faults-under-load) has its row. Beside the histories:

- An unsynced test file lost data in each of the 42 power losses, so they were real. A history with one result altered was caught.
- `bench` verified 2.4 million proofs, and had no wrong answer. A full audit passed on 1.8 million records.
- In the two partitions, 18 and 38 shards had no quorum. None changed its commitment, and all the others advanced (promise 3).
- A sixth of the hot shard's reads failed, a third of those in the total outages. The rest were probably the load machine's, which verified every proof at full CPU.
- 32 reads were refused after the wipes, where we could tell for older epochs, which a wiped node cannot prove. We did not confirm that cause.

Not injected there: old, damaged or full disks, failed fsyncs, clones and clock skew.

## The fourth check

After v0.1.0 came a new store, signed writes, the write stream, interim seals, the roll call and new read paths. They were
checked independently of the work on them, in two passes: from `ba4b277` while the code still changed, and at `aa794a2`.
No run lost an acknowledged write, applied one twice or served a false proof.

### At `aa794a2`

`bench` ran beside the recorder in each, and had no wrong answer. The writes and proofs are the recorder's, all judged by `check`.

| Where | Cluster and load | Faults | Sealed writes | Proofs | Violations |
|---|---|---|--:|--:|--:|
| `chaos`, seed 5111 | 128 MiB; 1,500 writes a second of 1,500 bytes; 169 splits | 48 | 83,974 | 372,139 | 0 |
| `chaos`, seed 5112 | 8 nodes of 160 MiB; a hot shard, mirrors allowed from 50 reads | 64 | 82,547 | 400,140 | 0 |
| `chaos`, seed 5113 | Built with `-race`, which reported nothing | 58 | 16,183 | 66,504 | 0 |
| Five machines | 256 MiB; 4,000 writes a second of 800 bytes | Power cuts of one and three times of all, once with a wipe; a partition; a clock a day ahead; a full disk; a disk of 60 operations a second | 46,717 | 217,519 | 0 |

On the machines `audit --full` then recomputed the root from 1,093,629 records. In the first two runs, sampled for 80 s, nodes
peaked at 117 and 136 MiB. Seeds 5,030,001 to 5,036,000 of `TestSeeds` passed, and the first 1,500 of `TestWideSeeds`.
`scripts/sabotage.sh` caught all 18 removals, once one that made backups crash had been mended.

### The first pass

| What | Judged | Result |
|---|---|---|
| 12 runs of `chaos`, two with `-race` | 626 faults, 826,359 sealed writes, 3,728,269 proofs | The findings below. Four writes were `unproven` in a run with a window of 15 epochs, which had passed before their retries were answered |
| Two runs on five machines | 122,053 writes and 616,153 proofs. Power cuts, six of them of all; pauses, a wipe, a partition, wrong clocks, a slow and a full disk | No violation. In the second a faulty script left machines down, and the sealers rightly waited for them |
| v0.1.0's own recorder and `bench` across an upgrade, with everything killed before and during the conversion | 12,925 writes and 63,373 proofs | No violation. Some 12,000 of `bench`'s unsigned writes were `forbidden`, probably before `dev` had listed its credential |
| Seeds 5,000,001 to 5,016,000, and 2,000 wide ones | | Two failures, both the simulation's own |

| Found | Cause | Done |
|---|---|---|
| `remove --force` refused a node that had died 2 s before | Interim seals made it count as lagging before it counted as down | The status names the unhealthy members |
| A data race in the check of signatures | The batches of one message share their groups, and the check wrote to them on several cores | It only reads them |
| A data race at a start | A job read the judged lag while a notice set it | It is atomic |
| A write from before a split was refused until it expired, or ended `unknown` | A restart forgot whose half a shard was, and so where its older ids were | The shards just below are tried too |
| Seed 5,007,783 panicked, and passed alone | A killed process's jobs entered a held lock, and put a nil buffer on a list that all seeds share | They take turns |
| Seed 5,008,429 misdated a root | It set a second sealer's clock wrong while the leader still went by the first one's | The fault waits 3 s, and the manual says that a clock counts as wrong for so long. Any reading has some age, so no leader could tell |

The simulation cannot see races, and the package tests had not met these two. A `-race` build under `chaos` showed both within three minutes.

### What no check covered

The simulation and the recorder read only single keys and ascending ranges. Both now read many keys and descending ranges,
and the simulation also diffs and changes. Beside the 18 removals of `sabotage.sh`, 25 guards were removed by hand. Two are
redundant. Seven of all those were noticed by no test that was meant to, and now are:

- the fsync of a table's name, since the crashes of a `vfs.MemFS` never keep a deletion and lose a rename;
- the rewrite of a log's end at a start, and the fsync of the folder there;
- the files that a reader keeps during a fold, and the deletions that a fold keeps;
- the chain that tells a shard's own notes of ids from another's, and a backup's limit on expired credentials.

### Changes to existing tests

The changes since v0.1.0 were read, except that those to the curve's and commitment's tests were skimmed, and that the tests
which went with the old pacing, retries and listener were matched with their successors only by name. No fault test's seed had been changed.

| Test | What was lost | |
|---|---|---|
| `TestOldGenerationIsFenced` | Unchanged, it passed without the fence: its held attestations were now dropped for their age | Restored |
| The seeds' flipped bit | It hit only values, which no longer give a wrong commitment | Restored |
| The sealers' tests | Every clock had been wrong, and now only a minority was | Restored |
| The old store's tests of descriptors, open files, mending and power cuts | They had no successors | Restored |
| `TestAFlippedBitLosesNothing` | **The store is weaker.** A bit in a table's block now costs that page, which is fetched from a peer | It stays; the manual says so |
| The readers' pause for new mirrors, and how busy a slow node may stay | A second more to resume; 70% for 60% | Restored |
| The store's memory tests | Budgets of 128 and 160 KiB for 64 and 96 | Restored since. Tables now grow before their indexes fill a tiny budget, and kept steps give way |
| The planner's new test of a slow processor | Twice the time to react | Put back, as is its limit of a quarter of the primaries. [The planner now relieves in one step](capacity.md#where-it-was-too-eager) |

### What remains

- **A write can still end `unknown` or refused with `id_too_old`** inside its two minutes. It ended one preload after the fix, amid a
  restart of everything every 10 s and 1,768 moves. The likely cause, not confirmed, is that ids from a peer are not kept on disk.
  v0.1.0's client gave a write that was never in doubt a new id; this one must not. [Since mended](request-ids.md#ids-that-outlive-their-replicas).
- At 128 MiB with 400,000 records and a fault every 10 s, a third of `bench`'s writes ended `overloaded`. A node was short of memory.
- Not checked: the dense shape under faults, a dishonest node or an upgrade on real machines, macOS, and the figures for speed.
- On two cores, `TestANodeShortOfMemoryKeepsItsBudgetSaysWhyAndTakesDeletes` failed in one full run of two. A node decided nothing for 10 s, so a delete was
  never sent. We suspect that a starved node takes more than it can seal within R17's 8 s.
- Since this check, a stalled node is named even while it repairs, and the scrub holds no core while it waits for the disk. Only the test suite has run on those.

## The fifth check

After `88a25dd` over 140 commits changed the store, repair, request ids, credit, failover, the check of signatures, the read caches
and the curve code. They were checked independently of that work: at `efd4d5b` while the code still changed, at `3d8ff84`, and at
`fbd5d57`, which adds only the one fix below. No run lost an acknowledged write, applied one twice or served a false proof.

### What was promised, and what judged it

| Promise | Judged by |
|---|---|
| Durable and sealed | `check`, across real power cuts. An unsynced test file was empty after one |
| Exact roots | `check`, and a recount of every record at the end of each run |
| No guessing | `check`, with two members down or cut off |
| Only good proofs | `check` verifies each proof, and `bench` compares each answer with what was acknowledged. A history with one epoch altered was caught |
| Recover, then serve | The simulation, and the removals of `scripts/sabotage.sh` |
| At most once under one id; conditions; no read goes back; no minority misdates a root | `check`. On the machines at `3d8ff84`, no write ended `id_too_old` |
| One dishonest node forges no signed write | The tests' dishonest node, on a real machine |
| A fault costs only time | `chaos` and the simulation. **One seed stalled** |
| A node stays within a tenth over its memory budget | Samples each second on the machines. **Not kept by dense nodes after a restart of all** |

### At `3d8ff84`

`bench` ran beside the recorder in each, and had no wrong answer. The writes and proofs are the recorder's. No run had a violation.

| Where | Cluster and load | Faults | Sealed writes | Proofs |
|---|---|---|--:|--:|
| `chaos`, seed 6201 | 128 MiB; 1,000 writes a second of 1,500 bytes; 97 splits | 55 | 72,454 | 327,746 |
| `chaos`, seed 6202 | 8 nodes; a hot shard read over three epochs; up to 30 mirrors in all | 66 | 75,087 | 359,095 |
| `chaos`, seed 6203 | Built with `-race`, which reported nothing | 60 | 21,477 | 101,953 |
| `chaos`, seed 6204 | The same, with a hot shard read over six epochs, and mirrors | 80 | 13,687 | 58,606 |
| Five machines | 256 MiB; 3,000 writes a second of 800 bytes | See below | 43,773 | 193,066 |
| The same, one node dishonest | 1,000 writes a second | A wipe, and a power cut of all | 13,384 | 62,256 |
| Four dense machines | Shards of 366,000 records, 4.4 to 6.1 million records on a node, 390 MiB and under 40 MiB of file cache; 12,000 writes a second | See below | 43,822 | 192,957 |

Both sets of machines had power cuts of one and four of all, one of those during the recovery from another; a partition and a one-way
one; a clock a day out; a full disk; a slow disk; and a wipe. The wiped dense node lost power again 11 s into its copy.
`audit --full` then recomputed the roots from 833,386, 921,132 and 8,110,160 records. The dishonest node lied 514 times as a primary, 415 as a
backup and 285 about ids. `status` blamed it alone, and no record had its forged value.

The first pass had the same kinds of run, with no violation and no race: 195 faults in `chaos`, and 4,000 seeds and 1,000 wide ones. There the dishonest node also lied to repairs.

### One seed stalled

Of seeds 6,200,001 to 6,216,000, and 4,000 wide ones, 6,206,817 failed. Two shards sealed nothing for the 60 s that it waits.

A new shard was stored without the start of its chain of ids. A replica that lost power before storing the first cut replayed it from the
WAL, and noted its ids without their link, so no peer would believe them. With one backup wiped and the other's disk full, the primary took a
write with an old id, which the wiped backup could never vet. Each new generation began with that write again.

A new shard now stores the start of its chain. `TestTheIDsOfAFirstCutThatWasReplayedAreRecalled` fails without that.

### At `fbd5d57`

| What | Result |
|---|---|
| Seeds 6,300,001 to 6,316,000, and 4,000 wide ones | All passed |
| The four kinds of `chaos` run, seeds 6301 to 6304 | 184 faults, 126,163 sealed writes and 584,800 proofs; no violation and no race |
| Five machines: a power cut of all seconds after the first writes, with a wipe; a cut of one, a partition, and a cut of all again | 15,433 sealed writes and 71,311 proofs; no violation. `audit --full` passed on 330,097 records |
| `scripts/sabotage.sh` | Caught all 31 removals |

Thirteen more guards of the new code were removed by hand, and six were noticed by no test. Two of those now are: a known cell's value, and the
outer fences of a lent page. Two compare the group and the place of signed paths that meet, which their hashes bind already. Two have no test:
a ready slot's check of its page's range, against rot in memory, and of its replica, after a repair.

### Changes to existing tests

Every change since `88a25dd` that removed a line of a test was read, except in benchmarks. No fault test's seed had been changed.

| Test | What changed | |
|---|---|---|
| The sealers' `TestRandomFaults` | After seed 1 failed, dates had to rise only apart from whole hours | The test was wrong: all its clocks are an hour apart, and the manual lets a date step back then. The same seeds now also run with most clocks right and the exact check, as did 100 once |
| The simulation's `slowestWrite` | It sends a write again after one lost and one refused attempt | As strict. A client does so, and the limit is the same |
| `TestRoundsFollowTheLoad` | 2.5 s for 2.43 at one rate | Restored |
| `TestAStallNarrowsTheWindowOnlyBriefly` | **Weaker.** Four idle epochs to recover, for one | It stays: after one the window has a fifth of its size. A new test requires that under load senders are not held back in that epoch |
| `TestTheWindowFindsTheLimitOfASlowLink` | **Weaker.** It went with the old window, and required 90% of a link | Its successors in the simulation require 80% with one slow link, and 50% with two |
| `TestForgetfulAndLaggingReplicasMoveNothing` | It recounts an epoch against that epoch's commitment, not the next one's | As strict |
| `TestFalseRepliesAreRefused`, and the tests of recalled ids | Ported to the new repair and recall | As strict. False changes have a test of their own |
| `TestPatientReadsOfABusyQueueTravelTogether` | It waits twice as long | It stays. Reads now gather for that long, as the changelog says |
| `TestWatchCatchesLies` | Its shards no longer split | It failed on two cores, with the right answer: across a split a watcher asks for all pages, so there was no lie to catch. Our first guess, a lagging holder, was wrong. It still fails without the check of the proof. No test has a node lie across a split |
| `TestDishonestNodes` | A second wipe makes the liar the first to be asked for ids | It failed on two cores, where the honest node was always asked first |

The weakened tests have since been put back: see [the stall](bugs/stall-narrows-the-window-for-long.md), [the slow link](bugs/window-overshoots-a-slow-link.md) and [overload](bugs/overload-delays-taken-writes.md).
`TestBackupGetsADeadPrimarysLastBatchesFromTheOther` aims at its race again, and passes. `TestWatchCatchesLiesAcrossASplit` has nodes lie in the very epoch of a split, and fails without the check of the proof. It also drops a record from a well-formed diff, has one liar among honest nodes, and compares the output with each epoch's records.

### The upgrade

Three machines of v0.1.0 with 526,040 records were upgraded to `fbd5d57` by the changelog's steps, and one was killed while it converted. All were ready 14 s after the new start.
A pinned epoch and one from the window gave the same records to both programs, and the root was the same. The old receipts and export verified, and v0.1.0 verified a new receipt.
Its unsigned write was `forbidden` until `credential allow-unsigned`. `bench` then had no wrong answer, and `audit --full` passed. v0.1.0's Go examples compile, and `apidiff` finds one change that
a program could notice: a `Claim` no longer compares.

### What remains

- **Dense nodes pass their memory budget after a restart of all under load.** With 390 MiB and four cores they peaked at 421 to 515 MiB, and
  were back within 35 s. One also reached 450 while a wiped peer copied its shards. A heap profile had 184 MB in the curve code's scratch memory: 93 for writes, 63 for reads that found no terms, and 28
  for loading shards. Each of those has its own limit on how many run at once, and nothing limits them together. One limit could delay reads, and was
  not tried. The manual now says how much room to leave. Nodes of 256 MiB with small shards peaked at 228.
- A replica that has missed many notices also notes some cuts without their links. If it then leads beside a wiped backup and the third member
  is down, the same stall looks possible until the write's id expires, after two minutes. That comes from reading the code, and no run showed it.
- `bench` gives up a write after 2 s without credit. Amid these faults it gave up about a fifth of its writes, at 128 MiB and on the dense machines.
- Not checked: dense nodes of full size, with 35 million records; the dense shape and the dishonest node at `fbd5d57`; damaged files or failed fsyncs on real
  machines; processors without AVX-512 under faults; macOS; and the figures for speed. Operators' commands, backups, witnesses and the browser client are left to `scripts/test.sh`.
