# A write's outcome is proven, or it is unknown

Two bugs outlasted every patch. A dishonest primary could [apply a write that it had called refused](bugs/refused-write-is-applied-later.md), and could [drop writes that it called decided](bugs/primary-censors-for-ever.md) for as long as it led.
Both came from a client believing a node. [Withdrawals](withdrawals.md) had tried to keep refusals prompt, and showed that no design can. This design gives up promptness, and nothing else.
[The specification](../docs/outcome-proofs.md) has the result.

## The ways

| Way | Outcome |
|---|---|
| Withdraw a refused write through the backups | Built earlier, and taken out. It gave wrong answers among honest nodes |
| Read some writes back | Tried earlier. It caught 30 of 30 lone censored writes, and none of 30 that each went with 99 others |
| A backup signs each cut's outcomes | Not built. Clients would need signed lists of members, and a shard without a quorum could prove nothing |
| The sealers sign each shard's chain of ids, and each signature has a deadline | **Chosen.** Members already attested each cut's ids, and the sealers already chained them. No refusal is stored, and there is no second id |

## The model

[The model](../research/outcomes) first had only plain writes. It gave 8.9 million verdicts, none wrong or late, and each of its nine rules failed when removed. Four of those are easily missed:

- The ledger must enforce the judged lag. Only the leader's pool did.
- A leaf must bind its range, and an absorbed shard must have none.
- An absence counts only while the id lives, or a merge hides a sealed write.
- The latest signature's deadline counts, so an id that is kept for a retry must carry it.

We meant to add transactions to it before fixing the bytes, and did so only after the first verifier was written. **That verifier was wrong.** The model gave 6,726 wrong verdicts of 182 million.
A transaction's conditions fail in the right shard in epoch 3, and in the left one in epoch 5. Its id expires, and the left shard absorbs the right. The merged leaf then shows the failure of epoch 5 for both keys, so the client names the wrong epoch.
We had reasoned that a presence needs no live id, since what a cut has decided stays decided. That holds for a write, but "the first failure" is also a claim of absence. Now a failure counts only while its id lives.
With that rule there were 0 wrong of 182 million, and each of eighteen rules fails when removed. The simulation, which ran the real code, had not met the case.

## Binding a taken part

Members attest a cut before the seal, and only the seal decides which parts it takes.

| Way | Outcome |
|---|---|
| Enter each offered part, and mark the taken ones in a bitmap | A part that was only offered may come again, so an entry would settle nothing. A reader would also need its place in the batch |
| Have members attest the commit batch in the next epoch | Each transaction would be answered an epoch later, and a shard that lost its quorum in between could prove nothing |
| A second table, which the leader hashes | **Chosen.** The leader already hashed the taken fingerprints into the chain, so only the hash changed. An absence must cover both tables |

One shard's absence refuses a whole transaction, since the sealers take all parts or none. So a transaction is refused even if one of its shards has no member up.

## Binding the publisher

A digest covers a write's content and id, but not who signed it. Another publisher with a right to the key could sign the same digest with no deadline, and so apply a write that was proven refused.
That gains it nothing today, since it could write the same value itself. But it makes the verdict false, and a primary could do the same with any credential that may write unsigned.

| Way | Outcome |
|---|---|
| Put the signer in each entry | A batch does not store its signers, so a replay could not make the table. It also adds 8 bytes to each write |
| Put the signer in every digest | A retry of a released client's id would be another write |
| Mark such ids by a prefix of the nonce alone | A released client's random nonce would now and then have it, and the nonce has no room for a mark, an owner and enough chance |
| The top bit of the id's epoch | It makes a varint of ten bytes |
| A bit of the operation's byte, and 8 bytes of the write key in the nonce | **Chosen.** It costs no byte. Another key with the same start takes about 2^64 tries |

The cost is that a retry under another write key can only ask for the outcome, and not send the write again.

## The proof's encoding

The first encoding left out the reader's own entries, and cost a bulk publisher 2 bytes a write. Its reader had to know which of its writes a proof covered, and in which order, before it could check anything.
The chosen one spells out every entry that it shows, at 18 bytes a write beside the 100 or more that the write took. It is checked with no knowledge of the writes, and an answer and an inquiry share one format, one prover and one verifier.

Leaves have three entries and nodes 26 bytes, so each hash is one block. They have no tags, since the table's hash covers its size and so its shape.

A node finds cuts by their links, in one pool and on the disk, and asks no replica. That is why a shard without a quorum can prove, and why no proof is made on the node's loop.
A prover first kept every cut until it knew which writes were absent. That would have held two minutes of a busy shard's ids for one request, so it now proves each cut as it passes.
Its bound on reading was first in bytes alone. One inquiry about 300 shards with tiny cuts then read them all, so each read now counts as at least 64 KiB.

## The deadline

Four beats ahead makes a refusal provable nine beats after the statement, which is 18 s. Backups need over four epochs to find a censor out, so an appeal gets sixteen.
If every appeal got that, a dead shard's refusal would take 42 s. So a backup says `no_quorum` before it says `expired`, and a client extends only after the latter.
We considered carrying a primary's trial over from one short appeal to the next. A publisher could then have framed an honest primary with copies that expire on the way.

## The upgrade

A cut of format 5 was sealed with one flat hash, in another order. Some such cuts are only in a WAL when the new program starts, and it must give them the hash that the sealers have.
Going by the epoch would have needed the first epoch of format 6 before any notice. Instead new batches have a new version, and a backup accuses a primary that sends the old one, which would otherwise switch proofs off.

Notices that peers pass on have no statement. Adding it would put every shard's path into each node's WAL, to help only a node that restarts while no sealer is up. Such a node proves nothing until they are back.

## Cost

These are `BenchmarkOutcomes`, `BenchmarkProveDecided` and `BenchmarkInquiriesOf`, on a machine whose load was far above its cores. The table's figures are of one run, and the prover's are the range of three.

| A replica's hash of a cut with | Flat, for each write | As a tree |
|---|--:|--:|
| 1,400 writes | 12 to 17 ns | 23 ns |
| 49 | 14 ns | 53 ns |
| 1 | 97 ns | 322 ns |

| A seal's answers to one publisher | The primary, for each write | Bytes for each write, without the statement |
|---|--:|--:|
| All writes of 43 cuts of 1,400 | 204 to 213 ns | 18 |
| All of 256 cuts of 49 | 230 to 255 ns | 25 |
| One in a hundred of 43 cuts of 1,400 | 1.1 to 1.3 µs | 189 |
| 256 cuts of one write | 3.2 to 3.9 µs | 358 |
| One write, among 256 shards | 3.6 to 4.4 µs | 534 |

The API spends 105 to 137 ns more on keeping each key and fingerprint. A client's check takes 0.2 µs a write in bulk, and 1 to 2.5 µs alone.
So a bulk write costs the servers about 0.4 µs more, which is 0.7% of the 55 µs that [an earlier run](archive.md) measured. A lone write costs about 5 µs more, beside a signature to check on each replica and a batch of its own.
No run of whole processes was timed for this.

## What was tested

`TestOutcomeSeeds` adds publishers that believe only proofs to the random faults, with merges and with history. 150 seeds gave 11,524 final verdicts across 272 merges, and all agreed with the sealed history.
`scripts/sabotage.sh '^outcomes:'` removes each safeguard in turn.

Nothing on the servers could be deleted. Released clients still need every answer and every appeal that they got before.

[One kind of censor](bugs/primary-offers-only-appeals.md) tells no lie that a proof could catch, and is left to the backups.
