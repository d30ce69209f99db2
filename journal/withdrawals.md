# Making a refusal true

Withdrawals were built, and [taken out again](#why-they-were-taken-out). No release has them. The design is described as it was built.

A node that refuses a signed write can keep it. In the simulation one was sealed 100 s after all three members had refused it.
The node can also have sealed it already, or call its condition false. So a client needs another node's word on two things: that the write is in no cut, and that it will be in none.

## The ways

[The ways that need no new message](appeals.md#why-a-refusal-stays-a-nodes-word) all fail. Of these only the last was built, and the times of the others are worked out, not measured.

| Way | For | Against |
|---|---|---|
| Each member stores a withdrawal, and promises to attest no such write | One round trip and an fsync. It works while the sealers are down | A liar and any one member can seal, so all three must promise, and one node that is down makes every refusal `unknown`. A new member or a new disk has made no promise |
| Each signature names its last judged epoch | No stored state, and no work at a busy node | An attempt needs some epochs to live, and its batch four more to be sealed, so each refusal waits 12 s or more. A later root does not show that the write was not sealed before it, so members must still be asked. Slow links would outlast their signatures |
| The sealers record the withdrawal | It works for a shard without a quorum | They see no ids, so they could only fence the whole shard, at any publisher's request. In a small registry they are down with the backups |
| Ask first, and sign only what the primary says it will take | A write that was never signed is refused for certain, whoever is down | A round trip before each write, or a standing word from each node on each shard. What is refused after a yes still needs a withdrawal |
| **The withdrawal is a write with the other's fingerprint** | Two members are enough. The table of ids already outlasts restarts, lost disks, moves and splits, and backups already refuse a replay | It waits for a seal, and so needs a shard that can seal |

## Choices within that

- **The withdrawal holds all that the digest covers**, and not just the digest. Each replica can then see that its signer may make the write itself. Otherwise a dishonest node and any publisher could take back everybody's writes.
- **A transaction is withdrawn at one shard.** It can then never be whole. That is the shard which decided it, or else the one at which it failed.
- **A withdrawn id is spent, and the next is derived from it.** A random one would let two retries of one write both land. At first the next id had the withdrawal's epoch, but two shards can withdraw one transaction in different epochs.
- **A failed condition takes the same way.** If it is true, both backups have it in their tables, and no withdrawal is ordered.
- **Backups do not pass a withdrawal on.** A primary that ignores one causes an `unknown`, as it could by silence.
- **Neither load nor a publisher's rate refuses a withdrawal**, or those refusals would all become `unknown`. It takes credit like any write.

## What no design can do

No protocol makes every `refused` true and also leaves every honest refusal a refusal.

Take any protocol, and a run in which a write is sealed. At some step the client first sends what lets it be sealed with no more of the client's help: today, the signature. Any questions come before that step.
A primary that orders writes gets that message. Let it be slow to arrive, and let the client reach only the primary from then on.

1. The other members and the sealers have died. The primary is honest, and says `no_quorum`.
2. They are well. The primary runs the same code, but drops its own messages to and from them, and so says the same. It then passes the signed write to its successor.

The client sees the same bytes for as long as it cares to wait, since in 2 the liar has all that the honest node had in 1. So it reports the same in both, and `refused` is false in 2.
`TestATrueRefusalAndAFalseOneLookAlike` has both runs. No withdrawal, promise or signed refusal changes that, since the client hears nobody else. Nor does a deadline, since in 2 the write lands before it.
Sending the signature to a backup first only moves the lie there. We had thought that asking first escapes this. It does so only for a write whose question comes after the fault.

So a design can only choose which honest refusals to give up. The least that we found to be enough is [below](#what-a-true-refusal-would-cost).

## Why they were taken out

They passed the simulation, but a tester (a model) found four bugs on real clusters in which every node was honest.

| Bug | What a fix would need |
|---|---|
| [A retry calls an applied transaction refused](bugs/retry-calls-applied-txn-refused.md) | One decision for each id. One shard's withdrawal does not keep another shard from deciding the same id otherwise |
| [A retry calls an applied write withdrawn](bugs/retry-calls-applied-write-withdrawn.md) | A retry that goes on to the next id or ends `unknown`, on every path |
| [A late retry of a failed condition ends unknown](bugs/late-retry-of-failed-condition-is-unknown.md) | Backups that recall old ids, as the primary does |
| [Refused writes pass the rate](bugs/refused-writes-pass-the-rate.md) | A refusal for the rate that stores nothing, and so one that comes before the signature |

Our wrong guess was that a derived next id made retries safe. It keeps a write from being applied twice, but a true refusal of one id then says nothing about the write.
None of these fixes was built. The first and the last change the design, and a wrong answer among honest nodes is worse than [the bug that needs a liar](bugs/refused-write-is-applied-later.md).

Withdrawals also cost time. On three local nodes with epochs of 2 s, four refusals for the rate took 0.7 to 2.0 s, against 0.06 to 0.12 s without them.

## Why none of the other ways is enough alone

A liar chooses the reason that it gives. So while a client believes any one refusal of a signed write, the others' truth gains nothing. Only the first of these was [built](#saying-unknown-instead).

| Way | What stops it |
|---|---|
| Report `unknown` for every signed write that a node has refused | A shard with one member left then ends its writes `unknown`, and `TestShardWithOneReplicaLeftRefusesWritesAndServesProofs` fails. Waiting for the id to expire would take two minutes, or for ever without sealers |
| The same, but ask the primary before signing | It makes `no_quorum`, `rate_limited` and `disk_full` true and prompt. But `conflict` and `condition_failed` are known only once the signed part has been in a batch, so each would end `unknown` |
| Backups promise not to attest one signature | A publisher could withdraw a write that an honest primary has just ordered, and so spoil its batch (R17). And with one backup down, no refusal is certain |
| The shard seals the withdrawal of one signature | It avoids the second id, and so three of the four bugs at best. Refused writes would still pass the rate, and a shard without a quorum seals nothing |

No mix of them works while clients must also serve registries of format 4. Take a client that reaches only the primary.

1. The primary is an honest node of format 4, and its shard has no quorum. It cannot be asked first, so it gets the signed write, and says `no_quorum`. The client must report `refused`, as it did before its upgrade.
2. The primary is a liar in a healthy registry of format 5. It sends the same bytes, and orders the write later.

Nothing that the sealers sign names the format, so the client cannot tell the two apart.

## Saying unknown instead

This needs no new message, so it was built in the clients. An undecided write ends `unknown` once its signature has left, unless the client's own certificate forbids it, in which case no backup would attest it.
A second version also kept to the certificate's rate before it signed, so that it could refuse for the rate by itself. Each cell has the ends of the writes that were not sealed, of 100 from the Go client with its default patience.

| Case | Today | `unknown` once signed | And pacing itself |
|---|---|---|---|
| A scripted liar gives any of eight reasons, and the backups are well | 99 `refused` | 99 `unknown` | Not run |
| It says `condition_failed`, or `superseded` | 100 believed | 100 believed | Not run |
| Three honest nodes: a key is too long, or outside the prefix | 100 `refused` | The same | The same |
| A rate of 2 | 75 `refused` | **75 `unknown`** | 76 `refused` |
| Two clients share that rate | 73 `refused` | **74 `unknown`** | 69 `refused`, **5 `unknown`** |
| Transactions on one key | 79 `refused` | **79 `unknown`** | **80 `unknown`** |
| The shard has one member left | 100 `refused` | **100 `unknown`** | **100 `unknown`** |

The liar's rows had a patience of 0.3 s. The first version failed 9 of the Go client's tests. In TypeScript, without the exception for the certificate, it failed 11 of 81 tests and subtests.

It was not kept, for two reasons. It gives up a promise among honest nodes, that a shard without a quorum refuses writes, and the documented `refused: conflict` with it.
And it gains nothing for that, since a liar can say `superseded` of any write, and apply it later. To doubt that too, a client needs a second node's word on every decision.

We also weighed doubting only the refusals that backups have not upheld. They take appeals while a primary is honestly overloaded or just at a rate, so those refusals would turn `unknown`. And a refusal that all three members uphold can still be false.

## What a true refusal would cost

Each part is needed, or a liar gives the reason that is left. None is built, so the costs are worked out and not measured.

| Part | What honest registries would pay |
|---|---|
| The client learns from its config or a signature that format 5 is in use | With an older config it must either believe a liar, or end refusals `unknown` while it reaches one node |
| It asks before it signs, and a transaction asks all its shards | A round trip for every write. A standing yes saves that, but cannot foresee `rate_limited` or `overloaded` |
| A signature that is refused all the same is withdrawn | Every `conflict` waits for one more seal. Without a quorum or sealers the write ends `unknown` |
| A backup confirms each failed condition | A request to a second node, and `unknown` if none is in reach |
| The sealers sign each shard's members | A larger map. Without it, a false map names a second liar as the backup |

Plain HTTP clients hear one node, and would keep its word. For the other clients we know of nothing that rules this design out, but its size and those costs.
