# Dividing the node into parts

## The problem

At 3a833e14 `Node` had 296 methods in 54 files, up from 255 one release earlier, and every method could reach all of its state and all of `shard`'s.
The next work replaces the schedule of seals, gives the cores one scheduler, keeps one account of memory and rewrites transactions.
All four were woven through one another. `closeBatches` alone changed the state of the rounds, the parts, the split, the merge and the refunds.
Almost nothing could be tested without a whole simulated cluster.

## The counts

| | 3a833e14 | After |
|---|--:|--:|
| Methods of `Node` | 296 | 60, of which 26 are exported |
| Methods on the adapters in `hosts.go` | 25 | 42, nearly all of one line |
| Lines of package `node`, without tests | 8,349 | 1,333 |

The rewrites of `ids`, `appeals` and `hold` took about 45 of those methods at the same time. The node as a whole grew, since each part needs its own type, constructor and contract.

| Part | Lines | Its largest types, in methods | Beside the three base packages, it is given |
|---|--:|---|---|
| `shards`, `session`, `peers` | 232, 232, 451 | 12, 32 (most only read a field), 29 | |
| `intake` | 1,013 | `Intake` 34, `Signatures` 8 | Two methods of the room, two of the schedule, the allowance, four functions |
| `schedule` | 329 | 23 | `pace.Rounds`, seven methods of `txn`, three of `reshape`, two of `replication` |
| `txn` | 435 | `Flow` 16, `Offering` 2 | Nine methods of the rounds, the allowance, two functions |
| `reshape` | 315 | 11 | The store, the keys, two functions |
| `replication` | 561 | 27 | Two methods of the room, the allowance, six functions |
| `pipeline` | 1,103 | `Log` 22, `Committer` 20, `Computer` 9 | The store, the keys, recovery, the allowance, three methods of `aids`, a host of five, three functions |
| `cores` | 427 | `Queue` 11, `Strain` 9, `Meter` 6 | Four methods of the work, and figures |
| `space` | 801 | `Room` 30, `Memory` 4 | The store, the allowance, three methods of the log, two of the commits, three of the read path |
| `aids`, `terms`, `heat`, `readable` | 627, 247, 266, 152 | 24, 8, 14, 9 | Three to ten methods each |
| `diskfault`, `hearsay`, `upkeep` | 364, 434, 403 | 9, 14, 12 | Recovery, and up to eight methods |
| `complaints`, `lagging` | 118, 94 | 6, 2 | Up to seven methods |

## How it was cut

The review named five parts, with recovery taking the rest. Sorting the fields by who writes them gave twenty.

- **The base came first.** Nearly every method read the epoch, the table of shards or the peers. With those as packages, each later part needed only a few methods of its neighbours. Without them each would have needed a host of dozens.
- **The review's `schedule` was two things.** When a batch closes depends on the seals, and who gets a core does not. They are `schedule` and `cores`, so the two redesigns can go on apart. `cores.Queue` is generic in its tasks, and its test has no batch in it.
- **`txn` and `schedule` call each other in both directions.** The schedule asks whether parts are due, and parts move the round. So `txn` sits below, and sees the rounds through an interface. Those sixteen methods are the widest seam, and a fixed schedule should delete most of them.
- **The review's `pipeline` had 60 methods and 23 calls out.** Feeds, aids, terms and splits each had their own state, and became parts. The three stages that are left know nothing of peers.
- **Little belonged in `recovery`.** It took only the answering of other nodes' repairs. What was named for it deletes things (`upkeep`), watches the disk (`diskfault`) or talks to peers (`hearsay`).
- **`pace.Allowance` is still shared.** Seven parts use it. It is the present account of batches, and is left for the redesign of memory.

## Where a part keeps its state of a shard

| Option | Why not, or why |
|---|---|
| Exported fields on one `Shard` | The same tangle under longer names |
| A map in each part, by shard number | Numbers are used again, and jobs outlive shards. Every part would need to be told of each deletion, and one that was not would give a new shard an old one's state |
| A struct in `Node` that embeds each part's opaque state | A part that finds a shard by key or in a peer's message would need a callback to reach its own state |
| **A private key into the shard** (`sys/local`) | Chosen. The state lives and dies with the shard, as the fields did. It costs an index and a type check at each use, and one allocation for each part and shard |

Only the last was built. Four facts stayed on `Shard`, each with one writer: the prover, the quorum, the lack of room, and whether its pages are cold.

Parts that start jobs are given a `machine.Env`, and do not return their jobs as `recovery` does. The order of jobs and messages decides a seed's run, and returning them would have changed that order.

## Showing that nothing changed

The simulation hashes every message with its time. That hash differs between processes only because the opening key's secrets are random, so the comparison fixed them through a build overlay.
Each move was compared with its parent on 48 to 200 worlds. Then the moves were applied alone to their bases, in two runs of commits, and compared on the whole simulation: 943 and 953 worlds.
All had the same hash but four, which also differ between two runs of one binary: two use new certificates, and two run archives.

**It caught one mistake that no test did.** A rename dropped the `&` from `early := &s.lastSealed.early`, so a backup forgot that the other had asked for sealed batches.
Every test that was run still passed, since a repair brings the same batches later. At least five of 48 seeds had another hash. `TestABackupThatHeardOfASealFirstGetsItsBatchesLater` now covers it.

The moves broke the lying node of the end-to-end tests, which is built by an overlay that `go vet` does not see.

One assertion was left out: that a write is only given to a shard that this node leads. A refusal for overload is waived for appeals, and one reason for a refusal comes from a peer's pulse, so a peer could have made it fail.

## What it costs

Three nodes and five sealers on six cores, with 30,000 writes a second offered and a million records (`scripts/bench.sh six-core`), on a machine that ran nothing else. The figures are sealed writes for each second of the servers' CPU, in the order of the runs, which alternated.

| Moves | Before | After | Medians |
|---|---|---|---|
| The base, `intake`, the log and the commits | 6,412, 6,458, 6,601, 6,595, 6,313, 6,512, 3,597, 6,175, 5,479, 6,432, 6,744 | 6,156, 6,135, 6,071, 6,572, 6,082, 6,151, 6,259, 5,757, 6,499, 6,680, 6,791 | 6,432 and 6,156 |
| All the others | 5,668, 5,964, 6,214, 6,154 | 6,164, 5,384, 6,168, 6,243 | 6,059 and 6,166 |

The machine's host was busy during the runs of 3,597, 5,757 and 5,384. No answer was wrong.

**These runs do not settle a difference of a few percent.** The first three moves were dearer in seven of the first eight pairs, which looked like a real loss of 4%. They were cheaper in all of the last three pairs.
Those three were profiled, for 16 s each:

| | Before | After |
|---|---|---|
| Allocations on the nodes, in millions | 5.49, 5.32, 5.35 | 5.34, 5.41, 5.27 |
| The code of `node` and its new parts, as a share of the nodes' CPU | 0.8%, 0.6%, 0.7% | 1.1%, 0.8%, 0.8% |

So the cost that can be traced to those moves is about 0.2% of a node's CPU, presumably for the lookups of private state. Three quarters of the profile is cryptography, whose own time varied by 14% between runs of one program.
