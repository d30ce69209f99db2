# Signed writes

In v0.1.0 only the primary saw who sent a write, so any one node could write false records in the ranges that it led,
and every reader would verify them. The goal: no single node can forge a record, for at most 5% of the plain shape's CPU.
[request-ids.md](request-ids.md) has the replays, and [witness-keys.md](witness-keys.md) the sealers' keys.

## The roofline

At a goal of 80 us a write over three replicas, 5% is 4 us, or 1.3 us on each. One Ed25519 check takes 40 to 60 us on
our machines, so a node must get at least 50 writes out of each signature that it checks. The difficulty is that writes
scatter. A client's flush of 1,024 writes goes to 32 primaries, and each primary's part goes on to 31 backups, in batches that
have a few writes each. A byte costs about 1 ns on each of its three links, and about 4 ns more if it is also hashed and logged three times.

## Designs

A backup's work for one write, on two 8-core virtual machines (AMD EPYC, with AVX-512), in that shape. The rivals are in
`research/signatures`, and the last row is `signing.BenchmarkCheck/plain`.

| Design | ns a write | Bytes | Why not |
|---|--:|--:|---|
| The certificate's P-256 key signs each write | 61,000 and 78,000 | 72 | Twice the whole budget of a write |
| Ed25519 on each write | 53,000 and 60,000 | 64 | The same |
| A tree for each message to a primary | 32,000 and 34,000 | 192 | A backup sees two writes of a message. This was the first plan for the client's stream |
| A tree of 32-byte hashes for each flush | 2,650 and 2,600 | 321 | Over the budget, and a path is longer than its write |
| A signed list of the flush's digests | 1,340 and 1,240 | 257 | Its bytes grow with the cluster: 24 KB a write on 3,000 nodes |
| A tag for each backup, under a shared key | 210 and 170 | 16 | See below |
| **A salted tree of 16-byte hashes for each flush** | 1,200 and 870 | 161 | Chosen |

Tags are by far the cheapest. But a publisher could send a good tag to the primary and bad ones to the backups, and so
stall a shard, unless a signature travels as well and the primary checks it. That leaves a third of the signature's cost and all its bytes, and adds
a key for each pair of publisher and node, and a client that must know every backup. Only the tag's own cost was measured.

Choices within the winner:

- **Proofs travel beside the batch.** They are needed only until the batch is attested, so they are not hashed, logged or stored. The WAL did not grow, and
  batches of v0.1.0 replay as they are. The price is that a restarted backup cannot attest its logged batches until the primary sends them again.
- **One flush clock in the client.** Each node had a linger of its own. Out of phase, those would have left five milliseconds of writes under a signature.
- **16-byte hashes.** A forger needs a second preimage, not a collision, since a publisher gains nothing by colliding with itself. Without the salt and the node's number, each of some
  2^28 live nodes would be a target, leaving 100 bits. Both fit in the same SHA-256 block.
- **The certificate's key vouches for an Ed25519 key.** Certificates stay P-256 for curl, credentials of v0.1.0 sign unchanged, and signatures can be checked in batches, which ECDSA's do not allow.
- **The digest replaces the checksum**, and the store takes the value's hash from it.
- **The cofactor is always used.** `crypto/ed25519` leaves it out and a batch cannot, so a publisher could have made a signature that a primary accepts and its backups refuse.
  For the same reason the cache of checked roots is keyed by the signature too.

## The crowd

With one write to a request there is nothing to share, so each write costs three signature checks.

| `BenchmarkCheck`, us a signature, three runs | With the library | With `edlanes` |
|---|--:|--:|
| Alone; the code is the same, so this row shows the noise | 64, 65, 63 | 47, 49, 50 |
| Eight at once | 35, 35, 27 | 18, 14, 13 |
| 64 at once | 30, 31, 28 | 7.6, 8.2, 9.4 |

Batches from a peer come with many signatures. At the primary they come one by one, so small requests now wait in a lobby for 64 writes or the next tick.
Only a tick starts a round, so that delays no write. We had guessed that batches from the library would be enough, at about 14 us. They took 21, and on a busy machine
signatures were still 30% of the crowd's CPU. So `edlanes` does the point arithmetic on eight lanes with IFMA. A batch that it rejects is checked again by the library, one signature at a time.

Not built: letting the backup that computes last skip its check. It would save a third, but that backup is what saves an epoch when the other is slow.

## What it costs

Sealed writes for each server CPU-second. Each shape ran on one such machine with `scripts/bench.sh`, load included, so these are small clusters. "Without" is the same commit with
signing, checking, proofs and the backups' lookups of ids cut out by hand.

| Shape, in turns | v0.1.0 | Signed | Signed, no `edlanes` | Without |
|---|--:|--:|--:|--:|
| Crowd: 1,000 publishers, 3 nodes on 4 cores, 5,000 writes/s | 1,454, 1,339, 1,195 | 2,759, 2,062, 2,753 | 2,157, 1,812, 2,073 | 3,400, 3,692, 3,480 |
| Small nodes: 12 on 4 cores, 1,680 writes/s | 1,996, 2,157, 2,359 | 3,492, 3,128, 3,640 | | 3,885, 3,535, 3,805 |

| Plain: 4 nodes, 256 shards, 10,000 writes/s | Loss in each pair of runs |
|---|---|
| One machine | 5.8%, -2.8%, 1.0%, 4.1%, -0.1% |
| Another | 4.4%, 2.8%, 1.2%, 0.3% |

- **Plain** loses 1.2% in the median of nine pairs, and 5.8% in the worst. A write costs about 175 us on so small a cluster, which flatters that share. One client's groups also reach only four nodes.
- **The crowd** is at 1.5 to 2.3 times v0.1.0, where the goal is 1.5. Signatures cost it 19% to 44%, more than three checks of 8 us explain. Each message also carries a certificate, and the client signs each
  write on the same machine; we did not separate those. In an earlier series, checking each signature alone gave 1,478 to 1,517, and the library's batches 1,811 to 1,869.
- **Small nodes** are at 1.45 to 1.75 times, and miss the goal of 2.5. They would miss it unsigned too, at 1.6 to 1.95. On thousands of nodes each would see about one write of a group, and pay as a crowd does. That was not measured.

Taking turns could not resolve 5%: one program varied by up to 47% between runs, and pairs at 25,000 writes/s gave losses from 1% to 38%. So for the plain shape both programs ran at the same
time on the same cores. In profiles of two earlier pairs, `Checker.Check` had 1.8% and 2.1% of the nodes' CPU.

## The same verdict on every replica

A batch names the epoch by which it was judged, and each revocation has the epoch from which it counts. A backup that has not reached that epoch, or whose
table of ids is too short, waits and blames nobody. Sealers reject a cut that was judged over 8 s ago, the time after which members give a batch up anyway. We had
first planned a limit of three epochs after a revocation only. That would have ended honest batches under load, and left an unrevoked one sealable for ever.

Expiry goes by time, on which replicas do not agree. A primary refuses at once, and backups ten minutes later, without an accusation.

Whether a credential may write unsigned is the sealers' state and not part of the certificate. `issue` works offline, so `status` could not have listed the
certificates that say so, and every curl user of v0.1.0 would have needed a new one.

## Blame

A batch does not prove who sent it, and signing each would cost a signature for every few writes. So a primary is faulty only when both backups say so, which one liar cannot arrange.
A primary that sends its bad batch to one backup only is not caught. It gets nothing sealed, and could as well have kept silent.

We looked for a safe way to unseat those two, and found none that gains anything:

| Rule | Why not |
|---|---|
| One accusation hands the shard to the third member | A lying backup could then change an honest primary at will, and each change costs the shard its unsealed batches. A lying primary would just keep silent |
| The accuser passes the batch on, or the other backup asks the primary for it | The first proves nothing, and the second gets no answer |
| Primaries sign their batches, so that one backup has proof | A signature for every few writes, and again silence is left |
| Primaries must seal a batch in every few epochs, empty if need be | Every idle shard would cost a cut, and a liar seals empty ones |
| Clients appeal to the backups, which pass the write on and complain if it is not sealed, as in PBFT | Under overload honest primaries refuse too, so appeals must skip the queue and be few. A liar then takes just those, and still drops the rest |
| Primaries rotate | Each new one derives its shard's terms, which for full-size shards took dense nodes past their memory. It would only slow a liar down |

Backups cannot tell a write that was dropped from one that was never sent, or refused for want of room. So it stays with the operator, and in the threat model.

## Found on the way

| Hole | Now |
|---|---|
| The client gave a write a new id when told `id_too_old`. A lying primary could get it signed twice | A write that was sent keeps its id |
| A backup could pass a batch on before the primary's copy came. That copy was then dropped as a duplicate, and the victim complained of the primary | The primary's copy takes its place |
| A key outside the shard went to the store, whose error counts as damage, so a primary could put both backups into repair | Such a batch is never linked |
| A split batch with writes, or a batch with neither, was not refused | It does not parse |
| A publisher could give each write a large signer of its own, until the batch fitted no message | Proofs count toward a batch's size |
| A sealed batch is resent without proofs, and a backup that had not heard of the seal accused its primary | It waits |
| `Check` replaced a group's signer while another core read it. The race detector found that under load | It only reads |

Repairs, moves, grants and second attestations needed no change: pages are checked against the sealed commitment, and every decision takes two different members.

`TestDishonestNodes` builds the program with lying methods laid over the real ones, so the product has no switch for it. Its second half runs two liars and requires every
attack to succeed. Without that, an attack that was merely broken would pass for one that was stopped.

## What stops one dishonest node

A cut is sealed only if the primary and a backup attest it, so one of the two is honest. **One dishonest node, in any role, cannot:**

| Attack | What stops it |
|---|---|
| Invent, alter or delete a record | The backup checks each write's signature and certificate, and computes the commitment itself |
| Apply a write twice, also after a split, a move or a repair | A backup attests a write only if its table of ids reaches back to that write, and lacks it. A write expires before its id is forgotten |
| Give a member false ids, or false pages in a repair | They must lead to the hash chain of ids, or the commitment, that the sealers hold |
| Use a revoked credential for over four epochs and 8 s, or one that expired over ten minutes ago | Backups judge a batch by the epoch that it names, and sealers reject one that names an old epoch |
| Attest twice, or grant itself a shard | Each takes two different members, in their current boots |
| Have an honest primary called faulty | That takes both backups. A publisher cannot either: the primary refuses whatever they would |

## What a dishonest member can delay

None of these changes an answer. A refund is a backup's report that it has computed a write.

| As | It can | What limits it |
|---|---|---|
| Primary | Misstate the lengths of replaced values in its [extracts](../docs/protocol.md#aids), which skews its backups' estimates of a shard's size | A restart or a repair counts again |
| Backup | Send briefs and not attest, which delays writes by an epoch or two | The other backup then attests for ever longer, so about one epoch in 60 is late |
| Backup | Slow the publishers of its primaries, by sending its [refunds](../docs/protocol.md#overload) late | They wait for it at most a fifth of the time |
| Fellow member | Say that a primary is dead while it is over 0.55 s late, so that it is replaced sooner | A peer that finds that word false does not believe it for ten minutes |
