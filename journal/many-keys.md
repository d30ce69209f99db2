# Many keys against one root, and the newest N

Checking a lockfile of 2,000 keys took TypeScript 29 s and 2,001 requests (from the design study). The targets were 0.25 s in
Go and 4 s in TypeScript, with aims of 0.1 and 1.5.

## What can be shared

A prover may not add openings up (condition 5 of the commitment). But A_i depends only on a position's first i digits, so keys
under the same digits have the very same point, and keys of one shard the same deed. A range proof already leaves out the points
that equal those of the run before. That does little here, because neighbouring keys lie in unrelated slots. So a proof about many
keys sends each point with the first key under its digits, in whatever order the keys come. It needs no sorting and no flags, and
has one encoding.

| 2,000 keys with values of 200 bytes | Bytes |
|---|--:|
| A proof for each, in 128 shards | 1,120,000 |
| Shared | 880,000 |
| At full scale, a proof for each, beyond the values | 411 a key |
| The same, shared among 128 or 1,024 scattered keys | 381 or 359 a key |

That is less than we had expected. B and the last A are each key's own, and the path inside the page is nearly half of a proof.
The gain is in time: a shared point is decompressed and multiplied once, and a part takes one pairing check.

A proof does not name its keys. Naming them would have let a node answer any subset with no more said, at 30 bytes a key and
against the rule that the caller supplies the question. A part is instead a list of indexes and a proof. A receipt keeps the parts as they
came: merging them would fail when a dishonest node sends another valid opening.

## Who finds the holders

The Go client has the shard map, and asks each node for its own keys, 128 to a request, so that both sides use several cores.
TypeScript and curl have no map.

| Option, none but the last built | Against it |
|---|---|
| Fetch the map | Hundreds of kilobytes at 8,192 shards, and no use behind a proxy |
| Send all the keys, then the rest to the node that the refusal names | A round trip for each node, one after another |
| The reply names a holder for each key left | Two rounds, but again no use behind a proxy |
| The node gathers the other parts | It cannot afford to check them, so a lying holder looks like a lying gatherer |

If gathering fails at every seed, the TypeScript client falls back on the second option, in which it can tell nodes apart.

## TypeScript's limit

In mcl-wasm, a square root takes 42 us. A term of a sum takes 53 to 84 us with a 128-bit weight, and 82 to 106 us with a full one,
from sums of 1,024 down to 16. A key at full scale, with nothing in common with the others, needs about five points decompressed and
multiplied, and two bases hashed, at 3.5 square roots each. That is 1.0 ms, so 2 s for all.

| Change | Effect |
|---|---|
| Add up each level's points by digit, then weigh those sums by their digits | Each A_i is multiplied once, where it was twice |
| Compute the map's constant square root once | 4.1 to 3.3 s of CPU at full scale, in parts of 250, on a loaded machine |
| Not kept: weights x + lambda*y with 64-bit halves, as Go draws them | 82 to 107 us a term. mcl gains nothing from them |
| Not kept: parts of 1,000 | 2.6 s, but each check freezes a page four times as long |

Go checks the same worst case at 76 us a key in parts of 128, and 50 us in parts of 1,024, on one core.

## Results

`scripts/readers.sh keys`, in turns with v0.1.0 on an otherwise idle machine of 32 cores: 6 nodes, 128 shards, a million records, new keys
and a new process each time. v0.1.0 has no such call, so it got 2,000 concurrent `Get`s in Go, and eight `get`s at a time in TypeScript.

| Seconds | v0.1.0, three runs | Now, nine runs: median | Least | Most |
|---|--:|--:|--:|--:|
| Go; now the whole of `get --keys-from --json` | 0.22 to 0.24 | 0.14 | 0.13 | 0.18 |
| TypeScript in Node.js, with loading the library | 19.8 to 20.7 | 1.60 | 1.48 | 2.13 |

Both meet their targets and miss their aims. On 32 cores, v0.1.0's Go client was already near the target. A registry of 8,192 shards
has more levels and shares less, and has been timed only in the verifiers, as above.

Once a process is warm, `GetMany` takes 13 to 31 ms. In a new process it took 53 to 66 ms, on a loaded machine. We took the rest of the command's
time to be a write for each line, but buffering them gained nothing that we could measure.

## Descending ranges

We expected a new proof format, and none was needed. A segment's cells touch, so the verifier can walk them from either end, with
the deed bounding them on the other side. The prover needs the page that reaches up to a bound. Keys have at most 1,024 bytes, so
there is a greatest key below any bound, and everything that routes by key works unchanged with it.

Receipts keep their magic, and the byte for `keys only` became flags. A verifier of v0.1.0 rejects a descending receipt, and
every old receipt has the bytes that it had.
