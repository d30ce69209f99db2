# How the clients get a proven outcome for each write

## The problem

The client took a primary's word for every outcome. It checked only that the epoch which was named had been signed. So a primary could
[apply a write that it had called refused](bugs/refused-write-is-applied-later.md), or [drop one that it called sealed](bugs/primary-censors-for-ever.md).
Signatures now have deadlines, and nodes [prove outcomes](../docs/outcome-proofs.md) under the sealers' statement. That left the client four decisions.

## When does a write get a later deadline?

A refusal can be proven about 18 s after the last deadline was chosen, and a shard without a quorum must be refused within 20 s.

| Option | Result |
|---|---|
| Each attempt gets a new deadline | The last attempt comes after the 10 s of patience, so a refusal would take 28 s |
| No attempt gets one | A failover of over 8 s would refuse every write that met it |
| Extend unless little patience is left | It needs a threshold, and would shorten the patience to 6 s |
| **Keep the deadline after a hopeless answer** | Chosen. A dead shard says `no_quorum` first. One that is back says `expired`, which costs one round trip and earns the extension |

A write's first deadline is fixed when it is submitted, and not when it first leaves. Otherwise one that reaches a backup only after 10 s would also take 28 s.
A transaction has one deadline for all its parts, so a healthy shard's part must not extend it while another's shard is down. An appeal first keeps the deadline, and gets a far one only if a backup would take it.

Four beats are 0.4 s if epochs take 100 ms. So the client signs for as many beats as the statement's own lag, which is 8 s at any pace.

On three real nodes with two killed, nine commands were all refused after 18.0 s. With two paused, it first took 16.6 to 20.3 s, since detours and inquiries began with a silent node.
They now begin with one that has lately answered. Writes that the surviving primary had taken still needed 22 to 23 s, as they were retried until the deadline had closed, and only then appealed. Those retries now end 4 s sooner, and 24 writes beside two paused nodes were refused after 17.0 to 18.0 s.

## What does a retry trust?

The first design had the id carry the highest deadline, and trusted it. But an id used to be constant, so a script may repeat `--retry-of` with the first id that it saw, and
a program may crash during a retry before it has stored the new one. A third call would then prove a refusal that the second call's signature could still undo.
So a retry assumes the furthest deadline that any earlier call could have signed. That costs about 50 s for a retry's refusal, which used to end `unknown` in any case.
For the same reason, an id that starts with the client's own write key counts as bound even if its deadline was lost.

## When are roots fresh?

A client that sends while roots have stopped can only end `unknown`. Going by the date alone would stop every write from a machine whose clock is 10 s off.
So a statement is also fresh if it was awaited, and seen to follow another. The first version took any newer statement for that, and two stale nodes that were one epoch apart looked like progress.

## How many questions?

An acknowledgement needs none, since the answer brings its proof. A write that was turned down is asked for once, when its deadline has closed. One in doubt is also asked for every 4 s.
Writes go together by node, 4,096 to a request and eight requests at a time, so 12,288 refusals take at most ten requests in the test. One request for each beat follows the statements meanwhile.

## What went wrong

- At first a verdict counted as decided by its outcome and reason, and the proof was checked beside that. A primary could answer `unknown` with the reason `condition_failed`, or refuse a stream with that code, and the result then looked proven. Now a flag that only a proof sets decides.
- A statement was refused only if it was older than the id. Retired sealers could then sign a fresh date on an old epoch, have the client date its id by that, and prove anything of it. A statement from before the last known succession now counts as stale.
- Objections such as `forbidden` were final unless an appeal was under way. They are now retried, since the client has to wait anyway, which made the disputes needless. At first that went on until the deadline had passed. Backups then called the appeal expired, the client gave it a far deadline, and an honest refusal took 55 s. The appeal now comes after 4 s.

## Cost

Both clients wrote to one cluster of this release, in turns, on a machine that was busy with other work.

| Measure | Before | After |
|---|---|---|
| The publisher's CPU for each of 400,000 writes, in µs | 3.69, 4.36, 4.26 | 5.74, 4.54, 4.79 |
| Acknowledgements at 4,000 writes a second, median in ms | 1,564, 1,445, 1,347 | 1,549, 1,361, 1,347 |
| The same, 99th percentile | 2,547, 2,448, 2,329 | 2,522, 2,352, 2,329 |

By the profile, proofs take 14% of the publisher's time, or 0.7 µs a write. A quarter of that is hashing. The rest is cache misses in looking each write up.

## The TypeScript publisher

It follows the same rules, and runs the same table of faults. It differs in how it sends.

**When it signs.** It used to sign a whole attempt at once, and the writes then waited in their lanes for up to 30 s. A deadline of 8 s does not survive that.
Handing them back sooner would have signed each write several times on a slow link. So a write is now dated and signed as its request leaves, and the limit on waiting is gone.
As a side effect, thousands of separate `put` calls share a few signatures.

**What counts as never sent.** The Go client opens a stream first, so it knows that a node turned its certificate away before any write left. Here the request leaves with the end of the handshake.
A TLS alert or an HTTP refusal is therefore only a node's word, and a revoked credential's write is refused after 18 s, by proof.

**What went wrong.**

- We copied the Go client's guard against retired sealers, which ignored a proof from before the id's epoch. A test then had retired sealers date the id too, and their forged `sealed` was believed. Both clients now take no statement from before the last change of sealers that they know.
- A doubted map demoted its seed at once. The inquiry that followed acquitted that seed, so a false map was fetched from it for ever. The seed is now demoted when the next map is fetched.
- We ported the search for the length of a beat, for registries with slow ones. No beat is longer than 2 s, so that went again.
- A paused backup looked as if it held an appeal, which earned the far deadline. Beside a backup that says `no_quorum`, silence now ends the appeal.

**Cost.** `js/scripts/bench-writes.js` ran each build in turns, against one cluster of three nodes, on a machine whose load was above its cores. The last column was measured in another series, so it has its own figures for before.

| Measure | Before | With proofs | Before | With proofs, and small hashes in JavaScript |
|---|---|---|---|---|
| CPU for each of 150,000 writes in one call, in µs | 50.5, 49.7, 54.7 | 56.3, 60.2, 48.1 | 52.4, 56.0, 60.8 | 41.8, 49.8, 59.0 |
| CPU for each of 10,000 calls of `put`, in µs | 177, 226, 245 | 228, 220, 209 | 231, 289, 254 | 121, 177, 208 |
| From a root's date to a lone write's result, median in ms | 19, 21, 34 | 29, 43, 25 | 30, 43, 34 | 26, 27, 35 |

The runs differ by more than the builds do, so all that they show is that a bulk write costs about the same. A write takes four hashes of one or two blocks to sign. A hash of one block took 3.4 µs through `createHash`, 2.3 µs through Node's one-shot `hash`, and 0.8 µs in JavaScript.

**The time of a refusal.** These are single runs on three real nodes with beats of 2 s, of which two nodes failed.

| The two nodes | The member that is left | A put | A transaction |
|---|---|--:|--:|
| Were killed | The primary, or a backup | 17.5 to 18.4 s, for both and 5,000 more writes together | |
| Were paused before the publisher connected | The primary | 17.9 s | 17.9 s |
| The same | A backup | 18.3 s | 14.7 s |
| Were paused while it had connections to them | The primary | 18.0 s | 54 s |
| The same | A backup | 32 s | 21 s |

The last two rows missed the 20 s, until [that was fixed](bugs/refusal-waits-for-a-silent-node.md). There a node takes the request and says nothing, so the publisher could not tell a dead shard from a slow failover or a censor, and gave it the time that those need.

## An independent record

A tester (a model) that wrote none of this recorded what Go and TypeScript clients sent and got while five nodes, three sealers and two archives failed, and checked it against the manual's promises.
It was run again on 055100c6, after the last fix: 43 faults, about 9,000 sealed calls, and no lost, doubled or false outcome. The checker caught all 40 doctored records.

It did not pass whole. Three writes under a kept prefix took 71 to 75 s to end as `refused`, against its limit of 70 s for a call, which was left as it was. Two of the tester's own runs had calls of up to 103 s.
A write in doubt may now wait for the proof of its refusal after its 54 s of attempts, so the slowest calls are slower than they were.
