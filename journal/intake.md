# Taking a write in and passing it on

## The problem

Beside the curve and the store, a write is read from a socket, checked, routed, put in a batch, sent to two backups, checked
again and answered. With the scheduler and the collector, that was a third of the nodes' CPU, and half in a crowd.

These are us for a sealed write in `perf` profiles, kernel included. Every run here had three cores for all its servers and one for the load, on a
shared machine whose speed changed twofold within minutes. So compare shares within a column. The wide column already has the lanes, routing and buffers below.

| Part | Plain: 3 nodes, 192 shards, 20,000 a second | Wide: 6 nodes, 1,024 shards, 6,000 | Crowd: 250 publishers, 2,500 | Small: 9 nodes, 1,260 |
|---|--:|--:|--:|--:|
| Signatures | 3.0 | 6.1 | 42.6 | 4.4 |
| The publishers' port | 3.0 | 4.9 | 45.4 | 4.5 |
| Transport | 8.4 | 15.1 | 12.2 | 24.6 |
| The loop, and parsing | 11.4 | 24.7 | 17.5 | 15.8 |
| The scheduler | 13.0 | 34.3 | 82.7 | 52.0 |
| The collector | 3.7 | 5.5 | 15.1 | 0.6 |
| **The whole node** | 137 | 230 | 415 | 264 |

The plain profile is flat: no function of ours in these parts has over 1.3 us, and most wait for memory. In the other shapes, waking up costs most.
Transactions, keepers and archives had added nothing that shows. The same profile of b9282241 had the same shares, and `KeepArchives` and `reviewHold` had no sample.

## A crowd's messages

Each message of one write woke the thread in Go's poller. That woke another to look for work, and the runtime's monitor. The reader then found its caches
cold, and read a second time only to learn that there was no more. Yet nothing was in a hurry, since the write then waited for its round.

| Option | Why not |
|---|---|
| Clients hold writes for longer | They do while a node rests. A publisher with one write an epoch gains nothing |
| `SO_RCVLOWAT` silences a socket, and its reader looks on a timer | It needs no second poller. But at three messages a second most looks find nothing, unless they are so rare that acknowledgements come late. Not built |
| `SO_RCVLOWAT`, and an epoll set of our own | The mark silences that set too |
| **The socket leaves Go's poller, for a set that is swept every 25 ms** | Chosen |

Sweeps begin at 320 small messages a second, and end below 160. Only streams take part, since other requests on that port may be sent
one after another. A stream leaves with its first message over 4 KB, and parts of transactions never wait.

With 150 publishers and 3,000 writes a second, in turns, for 14 s each:

| | Sealed for each server CPU-second | Acknowledgement p99, s | Read p99, ms |
|---|--:|--:|--:|
| b9282241 | 3,501, 3,729, 3,272 | 2.40, 2.38, 2.45 | 64, 55, 71 |
| Without sweeps | 3,726, 3,717, 4,231 | 2.42, 2.40, 2.42 | 99, 84, 79 |
| With them | **4,121, 4,391, 5,000** | 2.45, 2.42, 2.42 | 69, 71, 67 |

**Sweeps alone gain 11, 18 and 18%.** In one pair of profiles the scheduler fell from 73 to 37 us, and the port from 43 to 34. With all other changes of the time, the crowd
is at 1.18, 1.18 and 1.53 times the release, so two runs of three miss the target of 1.3. No row keeps the limit on reads, probably because all the clients shared one core.

## The other changes

Rows with several figures are benchmarks run in turns. The others are one profile before and one after, in which the curve's work shows that the machine's speed differed by up to a fifth.

| Change | Before | After |
|---|--:|--:|
| `page.SumAll` hashes messages of any length in 16 lanes, where they lie. For 128 values of about 200 bytes, us | 27.5, 32.1, 26.6 | 9.6, 10.3, 8.4 |
| The same for 4 KB values | 376, 371, 314 | 137, 174, 127 |
| A client makes each shard's writes neighbours in its signed tree. A backup's climb, us a write | 1.17 | 0.61 |
| Routing searches prefixes without a branch, and visits no shard | 0.56 | Under 0.12 |
| Proofs are packed once, and unpacked into reused memory. The primary's packing and encoding | 0.71 | 0.60 |
| Received buffers are reused, and four TLS records go in one system call. Both ends of 1 MB, us | 1,860, 2,194, 1,892 | 1,815, 1,657, 1,718 |
| The same for 10 KB, which gained nothing | 88, 81, 79 | 87, 100, 69 |
| Publishers and checked roots are found by short names. A crowd's signature, us | 10.5, 9.0, 10.2 | 9.2, 8.2, 8.3 |
| The same with eight writes of a group | 3.0, 2.9, 2.7 | 2.6, 2.0, 1.9 |
| `edlanes` clears no temporaries, and takes four square roots in step. A crowd's signature | 9.6, 10.3, 9.9, 9.0, 9.9 | 9.1, 9.3, 9.0, 9.0, 9.4 |

Packed proofs also spare each backup about 100 bytes of allocation for a write, by count. In the plain profile the first four parts went from 18.9% of the node to 18.3 and 19.0%, while the
rest of the node was being made cheaper too. Against the primary's curve work they fell by a tenth to a seventh. **We had wanted two thirds.**

Choices within these:

- **A message is decoded into copies.** Counting references to its buffer would save one copy from a warm cache. But a batch lives for seconds, so it had to be copied anyway, and
  with copies no mistake can reach a reused buffer.
- **Shards come in the order of their first writes.** Sorting by key would be simpler. But a node that runs out of room or quota refuses the end of a message, and that would always be the same shards.
- **The client hashes at `Submit`.** Hashing as writes leave would fill more lanes. But if a caller broke the rule and changed a value, a retry would then be another write.
- **Few or uneven messages are hashed alone.** Four in the lanes took 1.5 times as long as one by one.

## What gained nothing

| Tried | Result |
|---|---|
| Goroutines that are kept, with their grown stacks, for sending and for urgent jobs | Growing stacks took 0.54 us before, and 0.52 after. Taken out |
| The fields of a write that later stages need lie together, with a hash of its key | Drafting a cut went from 1.26 to 1.12 us, which is within the noise. Kept, since it reads a third of the cache lines |
| Lanes in the client | `BenchmarkSubmit` has 1.28, 1.57 and 1.51 us before, and 1.64, 1.41 and 1.62 with them and the grouping |

The load generator takes 10 us for a write, about half of it in the client. So 150,000 a second need a core and a half, and we left it there.

## What is left

Little of the wide shape's cost belongs to shards as such. Reviewing one takes 2 us four times a second, or 0.4% of a core for 512. A write is dear there
because batches have a dozen writes, and each node is woken as often for a seventh of the load.

A small node is switched in 210 times a second, for 35 reads and 130 writes. The runtime's monitor has 45 of those, and 6% of the CPU. The node sends these messages each second.

| Pulses | Pings | Keeper's answers | Batches | Terms | Reports |
|--:|--:|--:|--:|--:|--:|
| 11.2 | 5.9 | 2.5 | 2.3 | 2.3 | 1.3 |

Each of its five sealers sends 63, of which 32 are check-ins and their requests. None of this was changed.
So nine small nodes sealed 4,115, 3,069 and 3,196 writes for each CPU-second, in turns with the release's 3,931, 2,846 and 2,958. **That is 1.05 to 1.08 times, and misses the target of 1.3.**

| Not built | Estimate |
|---|---|
| Clients linger for longer in the first half of an epoch | 1% of plain |
| Buckets in place of tables, for a backup's batches of a thousand signatures | 2% of a crowd |
| A certificate is sent once for a connection, not a message | 1 to 2% of a crowd. Streams would need a new version |
| A build guided by a profile | Not tried |
