# Dividing the sealer into parts

## The problem

At 3a833e14 `Sealer` had 192 methods and 117 fields, up from 153 methods one release earlier. Its twelve embedded structs looked like parts, but every method could reach every field.
When a seal was due was decided in seven files. The next work replaces that schedule and bounds failovers, and would have had to read all of it.
Nothing but a few limits on memory could be tested without a whole simulated cluster.

## The counts

| | 3a833e14 | After |
|---|--:|--:|
| Methods of `Sealer` | 192 | 63, of which 28 are exported |
| Methods that the log calls, on `replicated` | 8 | 9 |
| Fields of `Sealer` | 117, with those of its embedded structs | 30, of which 19 are parts |
| Lines of package `sealer`, without tests | 4,884 | 1,241 |

Three other changes of the same time took about fifteen of those methods: the rewritten `assurance`, `archiving`, and the end of the search for clock steps.
The parts below have about 4,450 lines, so the sealer as a whole grew. Each part needs its own type, constructor, imports and contract.

| Part | Lines | Exported methods | It is given |
|---|--:|--:|---|
| `signing` | 357 | 8 | The key |
| `view` | 215 | 5 | Jobs |
| `home` | 405 | 11 | Jobs, sends, and three functions |
| `lookups` | 657 | 6 | The chronicle, health, and a `Present` that never changes |
| `chronicler` | 687 | 14 | Jobs, calls, and three methods of the log |
| `crosscheck` | 156 | 3 | Jobs, and three functions |
| `proposer` | 734 | 12 | Jobs, three methods of the log, four of the cadence, two of failover, four functions, the planner, health and the clock |
| `cadence` | 206 | 7 | Nothing |
| `failover` | 404 | 5 | Health |
| `keepers` | 145 | 5 | Two functions |
| `amendments` | 256 | 13 | The record of the seats, and one function |
| `presence` | 245 | 12 | One method of the clock |

## How it was cut

The review named six parts: signing, the proposer, failover, keepers, amendments and lookups. Sorting the fields by who writes them gave twelve.

- **The file called `failover.go` had no failover in it.** It held the watch on silent sealers and the interim seals, which became `presence` and `cadence`. Failover was in `grants.go`, `bans.go` and half of `plan.go`.
- **Notices and lookups shared the views,** one on the loop and the other off it. So `view` is a part that both are handed, and a shown epoch never changes.
- **The backfill and the writes of the chronicle lock each other out** through two flags, which the fetch before a snapshot also takes. They had to stay together, as `chronicler`.

**The schedule is apart from what a seal holds.** The proposer asks `Cadence.Outlook` what is due, and tells it of a takeover, an attempt and a seal. Faults, slow disks and reliefs go straight to the cadence,
so a schedule that ignores them deletes `hurry.go` and three calls. The proposer's own test runs it under a stand-in for the cadence.
Halved epochs still cross the seam: the book of offers decides to halve, and the cadence says when the half is due.

**Every grant and ban leaves through `Arbiter.Hear`, and every hand-back through `HandBacks`.** A bound on failovers has one place to go.

## Options

| Option | Why not, or why |
|---|---|
| One host interface that each part calls back | Not built. It would have kept every dependency and only renamed it. |
| Every part returns work, jobs too | Not built. The proposer's check is a chain of two jobs and a proposal, and the chronicler's jobs call peers. Their continuations would have become a switch in `Sealer`. |
| Parts that only decide return work, and parts with jobs take a `machine.Env` | Chosen. The `Env` that they get runs a step after each job, so no part knows who waits for it. |
| Move the 28 exported methods to an embedded type | Not built. It would have lowered the count and changed nothing. |

## Showing that behaviour did not change

The simulation hashes every message with its time. A build overlay printed that hash for each world of the sealer's tests and of nineteen tests of the simulation, the seeds among them.
Each step was compared with its own base: 488 to 525 worlds, with no difference. Only messages are hashed, so the comparison says nothing of log lines, or of addresses given to the transport.

- **The first comparison differed in 489 of 492 worlds.** The tests' opening key has fresh secrets in each process, so a trace repeats only inside one. The overlay now fixes the secrets.
- **Three worlds with archives still differed.** That test differs between two runs of the same code, and was left out.

`BenchmarkSeal` has five sealers, 8,192 shards and 16 nodes. These are its CPU milliseconds for an epoch, in three alternating runs of five epochs, on four cores of a busy machine.

| Move | Before | After |
|---|---|---|
| `proposer`, `cadence`, `failover` | 1,147, 1,052, 1,102 | 1,056, 1,110, 1,103 |
| `chronicler`, `view`, `home`, `lookups` | 1,050, 1,239, 1,190 | 1,022, 1,147, 1,098 |

That is within the noise. The second move added 0.6% to the allocations.

## What else changed

- **One behaviour, on purpose.** Two functions named the later holders of a past shard. One told archives of every present holder, and the other told nodes only of an absorbed shard's.
  A flag would have kept both behaviours in one function. Instead nodes now get the longer list too, whose additions come last among those leaving.
- **Words.** `sealer/succession` is `sealer/failover/rule`, since a succession is a change of sealers. `witness.go` is `crosscheck`, and the messages' `Witness` is `ShownRoot`, since a witness cosigns checkpoints.
- **Assertions.** The parts have eighteen, on facts of their own: one check, view, write and round at a time; a grant has two different members; no notice without a signed root.
  Two were left out. "An epoch is signed once" and "shown epochs rise" hold only while the log is true, and a log comes from peers.
- **Safeguards that no test missed.** Of 19 cases of `scripts/sabotage.sh` that were run again, three were not caught, and none because of a move. Two were repaired.
  "The calm after a grant for lateness" is not caught at 3a833e14 either, and still is not.

## Left as it was

`Sealer` still has the rules of readiness, and the fallback to another sealer for an epoch that its own disk lacks. Both combine the answers of several parts.
`lookups` exports `Cached` and `Evict` only for the tests of whole sealers.
