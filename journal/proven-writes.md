# How the Go client gets a proven outcome for each write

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
- Objections such as `forbidden` were final unless an appeal was under way. They are now retried until the deadline passes, since the client has to wait that long anyway. That made the disputes needless.

## Cost

Both clients wrote to one cluster of this release, in turns, on a machine that was busy with other work.

| Measure | Before | After |
|---|---|---|
| The publisher's CPU for each of 400,000 writes, in µs | 3.69, 4.36, 4.26 | 5.74, 4.54, 4.79 |
| Acknowledgements at 4,000 writes a second, median in ms | 1,564, 1,445, 1,347 | 1,549, 1,361, 1,347 |
| The same, 99th percentile | 2,547, 2,448, 2,329 | 2,522, 2,352, 2,329 |

By the profile, proofs take 14% of the publisher's time, or 0.7 µs a write. A quarter of that is hashing. The rest is cache misses in looking each write up.
