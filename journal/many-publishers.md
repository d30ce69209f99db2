# A crowd's write, and 100,000 publishers

The goals were to halve what a crowd's write cost in `3a833e14`, and to have 100,000 publishers cost at most 1.3 times what 1,000 do. The first is missed.

## Where a crowd's write goes

Three nodes and five sealers took 18,000 writes a second from 1,000 publishers, on a busy machine with AVX-512 IFMA. This is one profile of `100e523a`, with the kernel, in us for a sealed write.

| Part | Now | Floor, by estimate |
|---|--:|--:|
| Reading and decrypting a message, decoding and hashing it | 21 | 4 |
| The primary's check of the signature, 64 at a time | 14 | 5 |
| Both backups' checks | 13 | 10 |
| Proving the outcome | 10 | 1 |
| Sending the answer | 6 | 2 |
| Reads | 27 | 7 |
| Applying, the curve, the store, the loop and peers, as for any write | 70 | 14 |
| The scheduler, the collector and first touches of memory | 31 | 0 |
| **Total** | **192** | **43** |

`3a833e14` took 161 in the next run, without the profiler. It proves no outcome, and seals half as often.

**What stands in the way** is that nothing is warm. Each node has 1,000 streams, and each message touches another's TLS state, stack, certificate and account. A binary search among 512 shards takes 1.2 us there.
Even with the first five rows at their floors, a write would cost 150. So the goal needs the other rows to fall, which are not the crowd's own.

| Idea | Outcome |
|---|---|
| Keep each shard's path once for an epoch, size the proof's buffers, and group without maps | Built. Proving fell from 13.4 to 9.9 us |
| A checked signer leads to its publisher without a search | Built. 0.6 us. With the row above, 232 us against 241, in one pair side by side at 11,000 a second |
| The primary checks 256 at a time | Not built. It would save 1 us (`BenchmarkCheck`: 7.7 and 6.6), and move most checks to the node's loop |
| One goroutine reads all streams, and one answers them | Not built. We guessed that the scheduler's time was the streams', but it fell from 35 to 12 us as the rate rose from 7,000 to 18,000. So most of it is fixed |
| The third replica checks signatures only when it has to attest | Not built. It would save 6 us at most. That replica would have to keep the proofs, and its accusation of a forging primary would come later |

## The cache of certificates

A node kept 8,192 to 16,384 publishers whatever its budget, in two generations. Publishers who take turns missed it every time, and a miss is two P-256 checks.

| `BenchmarkPublishers`, us to check a write, one run each on a busy machine | 1,000 | 100,000 in 180 MiB | In 30 MiB | In 4 MiB |
|---|--:|--:|--:|--:|
| Two generations, sized by the budget, with the second level | 6.1 | 15.4 | 64 | 190 |
| **One map that drops a random entry,** with the second level | 5.1 | 7.0 | 24 | Not run |

The cache now has 8% of the node's memory for caches, so 180 MiB is a budget of 3 GiB. A quarter of it is a second level, which has only the hashes of signers that have passed. A hit there still parses the certificate and the key, for about 17 us.
Those hashes are whole: a publisher chooses its own key and voucher, and could find a collision in 128 bits.

With 3 GiB, three checks of 7.0 us add 3% to a write. **That is the check alone.** We did not run 100,000 publishers against a cluster. Each needs its own connections, and a process here may have only 20,000.
One that has lost its place in the write port pays for a TLS handshake, which costs more than its write.

## One message in a round

A publisher of 20 writes a second sent each at once, with a signature of its own, though the node would not look at it before its round. A lane with two writes or more in a round now holds them, as a steady one does.

| When such a lane sends | Writes in a message, of 6.7 in a round |
|---|---|
| At once | 1 |
| At three quarters of the time that is left, again and again | 3.0 |
| **Once, at a time of its own 30 to 180 ms before the round** | 6.7, by its rule |

A write that comes later still tries for the round, unless its lane has had its message. So a publisher that waits for each answer loses nothing, and others' slowest answers take about 0.1 s longer.

Two things on the node had relied on a steady stream. It noticed a crowd only at a tick, and has none while it rests, so it checked most of these signatures alone. It now counts how often the signer changes.
Its sweeps also ended in each lull, and moved every socket to another poller and back. At first we counted any six requests as a crowd, which made one publisher's bursts wait for a tick.

200 publishers sent 4,000 writes a second to both programs at once, on two busy cores. This is one profile, in us for a write.

| | `3a833e14` | Now |
|---|--:|--:|
| Signatures, hashing and decoding | 30.2 | 10.4 |
| Streams and answers | 16.1 | 10.9 |
| All of the servers' work | 189 | 162 |

**That is 1.17 times less, where 2 was wanted,** and the crowd's own rows are now an eighth of its cost. It is also the client's gain and not the node's: a message no longer has one write.
Publishers with under two writes a second for a node, and released clients, cost what they did.
