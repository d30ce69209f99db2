# Many small nodes

The design was tuned on a few large nodes, where every fixed cost is shared by hundreds of shards. At 3,000 nodes
each has eight replicas and leads three, and at 30,000 it has one. We looked for what breaks there on one machine
of 32 cores, before paying for 1,000. Other work kept its load average between 80 and 250 throughout, so every
time here is a single noisy run, and latencies say as much about the machine as about the code.

## Real nodes with eight replicas

150 node processes, built without AVX-512 and sent 10,000 writes a second, collapsed: the median write took 31 s.
We blamed the crowded machine, and then hedged reads making backups derive their terms. Both guesses were wrong
or minor. We also capped the client at two connections a node, to stop handshakes piling up, and writes all but
stopped. The client's profile showed why: it was speaking HTTP/1.1. The publishers' port had never offered HTTP/2,
so every request that waited for its seal held a TLS connection, and any slow moment opened thousands more. Five
large nodes had hidden it. We did not repeat the run of 150 afterwards.

An idle node woke about 900 times a second. Its profile was the scheduler and socket calls, with next to none of
our own code. So a node now says when it next needs a tick (`machine.Sleeper`), and sends half the pulses while
nothing is amiss. 60 nodes, 164 shards, 70 writes and 17 reads a second for each node, without AVX-512:

| For each node | Before | After |
|---|--:|--:|
| Idle CPU, ms a second | 45 | 17-25 |
| Idle wake-ups a second | 842 | 304-407 |
| CPU under load, ms a second | 117 | 75-96 |
| Resident memory, idle and under load, MiB | 31, 78 | 30, 58 |
| Write to acknowledgement, p99, s | 2.68 | 2.42-2.79 |
| Reads, p99, ms | 48 | 95-199 |

The read figures miss the limit of 25 ms both before and after. They moved with the machine's load, and we could
not tell whether any of the rise is ours.

That is about 1.3 ms of CPU for each write over three replicas, reads and idling included, and a quarter of a core
for a machine with three such nodes. Pairings were 9% of a loaded node, the scrub 4% and socket calls 18%. None
was worth a design change, so the pairing for each `Prepare` and notice stays, and so do the fsyncs.

Three more changes came from reading the code:

- A node used the round at 90% of the epoch only below 8 writes a second, which leaves under half a second of the
  3 s limit for sealing. Nodes below 256 a second now use it, and skip the round at 10%. We tried skipping the one
  at 47% too, and went back, since one late batch then delays most of an epoch's writes.
- Every node fetched the whole manifest, 3.6 MB at full scale. Only sealers use its deed keys. Without them it is
  0.4 MB.
- Clients poll random nodes for changes to the shard map, and each such node fetched the whole map from a sealer.
  A node now answers "no change" itself, and passes small changes on.

## Sealers against stand-ins

`research/standins` runs five real sealers against stand-ins with a node's certificate, transport and link to its
home (`internal/home`). They attest every one of 8,192 shards three times an epoch, with terms that pass the check.

Steady sealing was never the trouble. Crowds were:

| What happened | Why | Change |
|---|---|---|
| 3,000 stand-ins never settled in two minutes. Each was connected to nearly every sealer. | A notice half a second late moved every node to the next sealer, whose handshakes made the next notice later. The stand-ins were short of CPU too. | A node returns to a home that was only late, and waits longer after each false alarm. Repeats back off. |
| Then the leader had 1,419 connections and another sealer 228. | The leader's notices come first, so nodes "returned" to it. Nothing ever moved them back. | A node calls on its own sealer every four epochs, and moves when it answers. |
| 30,000 started at once, and no root came in two minutes. | Up to 4,096 handshakes shared a sealer's cores and timed out together. The sealers could not reach each other through them. | Half the cores do handshakes, in order. One that would wait 2 s is refused before any work, and sealers skip the queue. |
| 400 requests for the map at once cost the leader its place. | We think that encoding them starved its loop. | Replies take turns to be encoded. Not measured again. |

A sealer's root was stamped after the check of the last attestations, and nodes time their rounds by that stamp.
A slow check would push the last round past the next seal. The stamp is now the time at which the seal fell due.

Closing idle connections after 10 s, not 30, failed the transport's tests: a dead peer then looks like an idle one.

### Results

The figures for 3,000 and 12,000 stand-ins are in [capacity.md](../docs/capacity.md). The run of 12,000 came before
the patience after false alarms and the turns for encoding.

**30,000 was not reached.** Five runs failed to seal every shard in two epochs running. In the best, the stand-ins
started over 80 s. All 30,000 connected and got a root every 2.00 s, the last of them 0.65 s after it fell due,
with about 1,600 shards changing. Then the rest began to ask for primaries, four times a second each. Notices fell
10 s and more behind, and the run did not recover in two minutes. The stand-ins were using about 20 of the
machine's cores in such runs and each sealer got about one, so this does not show what sealers with eight cores
would do. It does show that an overloaded start feeds itself: late notices bring moves, and moves bring handshakes.

**The opening key** does not spread gracefully. When all stand-ins fetched a manifest and their slices at once,
3,000 took 6 s and stopped roots for 7.8 s. 12,000 took 76 s, with one gap of 24 s. Only new nodes do this.

**A paused home** still costs its nodes' shards one epoch: 3,700 of 8,192 were sealed in that epoch with 3,000
stand-ins, 6,840 with 12,000, and all in the next. Avoiding it would take an answer to every report.

### No relays yet

From 3,000 to 12,000 nodes a follower went from about 0.3 cores to 0.8 and the leader from 0.7 to 1.3. That puts
30,000 at two to three cores, and relays would add a hop to every seal. What we would try first is to slow down
complaints that have stood for seconds, and to let nodes fetch slices from each other before the sealers.
