# Many small nodes

The design was tuned on a few large nodes, where every fixed cost is shared by hundreds of shards. At 3,000 nodes
each has eight replicas and leads three, and at 30,000 it has one. We looked for what breaks there on one machine
of 32 cores, before paying for 1,000. Until [the second attempt](#the-second-attempt), other work kept its load
average between 80 and 250, so every time is a single noisy run, and says as much about the machine as about the code.

## Real nodes with eight replicas

150 node processes, built without AVX-512 and sent 10,000 writes a second, collapsed: the median write took 31 s.
We blamed the crowded machine, and then hedged reads making backups derive their terms. Both guesses were wrong
or minor. We also capped the client at two connections a node, to stop handshakes piling up, and writes all but
stopped. The client's profile showed why: it was speaking HTTP/1.1. The publishers' port had never offered HTTP/2,
so every request that waited for its seal held a TLS connection, and any slow moment opened thousands more. Five
large nodes had hidden it.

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
home (`internal/node/home`). They attest every one of 8,192 shards three times an epoch, with terms that pass the check.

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

### First results

3,000 and 12,000 stand-ins held, with the last notice 0.7 s after the seal. The run of 12,000 came before the patience
after false alarms and the turns for encoding.

**30,000 was not reached then.** Five runs failed to seal every shard in two epochs running. In the best, the stand-ins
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

## The second attempt

This time we had 32 cores to ourselves, without AVX-512 IFMA, and gave each sealer four of them. The aim was that no
number of nodes can hold up a seal, so that nobody has to start machines in order.

### What fed the overload

We found these by reading the code, and changed them together, so most have no figure of their own.

| Fault | Change |
|---|---|
| A sealer served the key and the map as fast as it was asked. | It serves them in order, at 48 and 24 MiB a second, and refuses what would wait over 5 s. |
| A refused node asked the next sealer, with a new handshake, and began again after 0.3 s at most. | A refusal for being busy has its own code. The node stays with that sealer, and backs off to 4 s with jitter. |
| Only the first sealer has the key at first. The others said "not held", so nodes tried them all and ended at the first. | A sealer fetches a slice when a node asks for it, ahead of its background copy. |
| All three holders fetched each slice from a sealer. | They rank themselves by a hash of shard and node. The first asks a sealer, and fetches for the others if they ask sooner. A test counts one slice from the sealers for each shard. |
| Raft's messages, finished jobs and ticks queued behind every node's report. | Nodes' messages have a queue of their own, taken 256 at a time. |
| A node without a primary complained four times a second for ever. | An unchanged complaint slows to once a second. It cannot go slower, since the leader forgets it after 1.5 s. |
| A new boot left its home after 1 s, though a handshake may queue for 2 s. | It waits 2.5 s. |

Fetching for others could deadlock. The key folder had 64 locks shared among shards, so two nodes could each hold
the lock that the other's request needed. It now has one fetch for each shard, and the rank is the same in every
process whatever its notice says, so no circle can form.

We considered putting the manifest in each node's folder. It is 12 GB of the traffic at 30,000 nodes, and 51 of the
55 s that they take to start. But a machine's folder would go from 30 KB to 1.2 MB and `init` would write those 12 GB,
to save a minute once. Sealers are not paced among themselves: they are four connections, which TCP shares fairly with
Raft's. We have not tried that on a full link.

The stand-ins changed too. They now start as a new node does, with the product's own fetcher, and each process of
them has one thread, not three. 30,000 use 3.3 cores while steady.

### Which part mattered

30,000 stand-ins, all started at once:

| Sealers | Stand-ins | Outcome |
|---|---|---|
| Old | Old, not fetching the key | **All five sealers exited** after five epochs, with `too many open files`. |
| Old | New, fetching the key | Whole after 62 s. Roots came every 2 s, but an epoch's last notice took 9.8 s in the median and 19.6 s at worst. Each sealer had 14,000 connections. |
| New | New, fetching the key | Whole after 55 s, in both runs. The last notice took 0.3 s, and 0.56 s at worst. 11,000 connections. |

The first row was a surprise. We had put the earlier failures down to CPU alone, and do not know whether some of them
were this. The machine allowed a process 20,000 files, nodes that move keep their old connections for 30 s, and a sealer
that cannot open its next table stops. A sealer now turns nodes away at two thirds of its limit. That did its work in
a later restart with two cores for each sealer: it hit the limit, sealed every 2 s, and was whole after 38 s.

So the nodes' patience ends the collapse, and the sealers' pacing keeps notices on time. Pacing cost no time: unpaced,
the start was 7 s slower. The host took some CPU away during the second row's run, and so much during two earlier
tries at it that they timed out and tell nothing.

One earlier figure was mostly the crowded machine. With the old code and quiet cores, 3,000 stand-ins fetched their
key in 1.9 s with no late root, where we had seen a gap of 7.8 s.

### Still no relays

We had extrapolated two to three cores for each sealer at 30,000. It is 1.3 for the leader and 1.0 for a follower,
against 0.85 and 0.5 at 3,000, because most of the work is for each shard and not for each node. In a profile at
30,000, the leader spent 0.3 cores checking terms, 0.2 on top openings, and 0.2 on its loop. The last notice comes
0.43 s after the seal falls due, and a relay would add a hop to that.
[runs-v0.1.0/capacity.md](runs-v0.1.0/capacity.md#sealers) has the rest.

### A paused home

It cost 23 to 37% of the shards one epoch, and nothing after. We built none of these cures:

- Sending every report to two sealers doubles the connections and the socket work, always, for a rare fault.
- An answer to each report, with a move when it is missed, has to fit between the last batch and the seal. That
  leaves a few hundred milliseconds for a timeout and a handshake, which does not work between sites 80 ms apart. So short
  a timeout would also fire whenever a sealer is busy, which is the feedback that we had just removed.
- A peer cannot pass on an attestation, since only the connection says whose it is (R2). Signing each would cost the
  sealers up to 24,576 signature checks for every round.

Since then the other sealers [report a silent one, and make interim seals](failover.md#who-is-dead). In one run with 9,000 stand-ins, the shards
that were held up were sealed about 1 s later. **With 30,000 that was not enough.** The 6,000 nodes of one sealer all needed a handshake
with another, which took seconds, and made the next epoch's notices late for everybody.

So from 128 nodes on, each keeps a second connection open, to the sealer that would be its next home. Nothing is reported on it, and
that sealer tells the node when its home falls silent. The home was paused at 80% of an epoch, just before the last reports, on 32 cores:

| Of 8,192 shards | Without the second connection | With it |
|---|--:|--:|
| Missed the regular seal | 24% | 18% |
| Of those, sealed before the next regular seal | 36 to 82% | 92%, within 1.5 s |
| Sealed by the next regular seal | 3,581 at worst | 7,734 |

So 1.5% of the shards lost an epoch to the pause, and up to 5.6% were late in the one after. That is one run with the second connection.
Its second pause held up only 337 shards, all sealed within 1.1 s, but the stand-ins had not gone back to that sealer as nodes do. They do now.
When the leader was killed, the longest root gap was 2.04 s, and one epoch sealed 7,102 shards.

While steady, the last notice came 0.42 to 0.48 s after the seal fell due, and a sealer used 0.7 to 1.1 cores. The stand-ins now attest once
an epoch, as a light node does. Their start took 82 to 88 s, where v0.1.0's took 55 on another machine. We did not find out why.

### Real nodes again

300 real nodes with eight replicas each were in service 6 to 8 s after all were started, and took 20,000 writes a
second with none refused. That is the load for each machine of 200,000 on 1,000. 900 nodes with 8,192 shards took 22 s.
Read p99 was 83 to 148 ms over four runs,
far over its limit, and we did not find out why. All nodes close their batches at about the same point of an epoch,
and here they share cores, but we have not shown that this is the cause. Six nodes and three sealers on two cores
with AVX-512, at the same load for each node, had 30 and 44 ms. Their profile was flat, at 4% of a core each.

`systemd-analyze verify` has nothing to say of the unit in the manual. We have not run it under systemd.

## 3,008 nodes on real machines

The plan was 1,000 machines. Of 312 small ones that we asked for, 219 came, a request for 35 machines at once was
refused whole, and a machine that fails to come still counts against the limit of 1,000. So we kept the number of
nodes and shards, and crowded them: 8 nodes on each of 216 machines with one core, and 80 on each of 16 with eight.

The start went as the stand-ins had promised. Everything was started at once, and every shard had its replicas and a
primary within a minute. The load did not:

| Offered a second | What happened |
|---|---|
| A preload of 100 million at full speed | Six of eight generators gave up at 57 million in all, each on a write that was refused as overloaded for two minutes. |
| 225,000 writes | 178,000 sealed. The median read took up to 3.3 s, 12% of the writes were refused, and root gaps as the generators saw them reached 7.8 s. |
| 80,000 writes | 71,000 sealed, with roots on time. Read p99 was 280 to 830 ms, depending on the generator. |

The run at 225,000 also counted 935,000 wrong answers, all on the six generators whose preload had stopped, and none on
the other two. They took the records that were never written for lost ones. `bench` now looks for the end of its preload first.

We expected the one-core machines to be the limit, and now suspect the large ones. Each machine's network runs through
one thread, which 80 idle nodes already kept 16 to 31% busy, and the large machines had 43% of the nodes. We did not
profile them under load, so this is not shown. Nor does it explain why the generators differ threefold in their read tail. Each
holds 3,000 connections, and gets a reply on most of them just after every seal.

The same load for each machine as 200,000 on 1,000 does keep the limits when it is small: 23 machines with three nodes each
had a read p99 of 13 ms. What lies between that and 3,000 nodes was the open question. An earlier build on 176 such
machines had 115 ms at 36,000 sealed writes a second. In three sites 80 ms apart, it lost one of them with no root gap over 2.2 s.

## 1,000 machines

We could pay for one run of about twenty minutes, half of it the start. So it was one script, rehearsed on 82 machines with
the same shards, load and faults for each machine. [runs-v0.1.0/many-machines.md](runs-v0.1.0/many-machines.md#1000-machines) has the result.

### Where the read tail came from

We had suspected the crowded servers. To tell servers from clients, four idle machines only read while two sent the registry load:

| Client | Read p99, ms | Reads over 25 ms |
|---|--:|--:|
| Only reads | 6.8 to 7.6 | 0.01 to 0.04% |
| Reads, and 9,200 writes a second to about 200 nodes | 10 and 18 | 0.1 and 0.5% |

A seal answers all the requests of an epoch at once, and a client's reads wait behind those answers, in its network and on its
cores. With 3,000 nodes that was up to 15,000 answers. We made three changes together, before the runs in that table.

- Writes wait 1 ms for company for each node written to, and not 0.25 ms. That is about 2,000 answers at a seal.
- Polls for roots and the map go to nodes with an open connection, if a short search finds one. The search covers at most
  an eighth of the nodes, so that no one node becomes a client's only source.
- `bench --own-range` gives each load machine a part of the keys, as a publisher has a prefix. This changes the load and not the
  product: a client that writes evenly to thousands of nodes, and reads too, will see a longer tail.

One streaming request for each node would leave one answer for each node and epoch. It needs a new exchange in the HTTP API, and we did not build it.

### The hot shard beside it

| Rehearsal | Hot reads over 25 ms | Cause | Change |
|---|--:|---|---|
| First | 34% | Mirrors were trimmed, overrun and granted again every 25 s. | [Trimming follows the machines](mirrors.md#staying-mirrored). |
| Second | 3 to 4% | See below. | A floor for each key. |
| Third | 1.5 to 2% | Nearly every machine was a mirror, with 750 reads a second. | None. On 1,000 machines it was 0.56%. |

For the second we first blamed the ration, since mirrors logged overruns. Execution traces of 18 machines showed slow requests
mostly waiting for a core, but also waiting for an epoch. The client kept one floor for the whole shard, so an answer from the mirror
whose notice came first made it demand that epoch of all the others, for the 100 ms by which notices differ. The floor is now for each
key. Users do not know where shards end, so they could not rely on more than that.

### What the full run taught

The rehearsals predicted the start, the preload, the sealed rate, the roots and the hot reads. They missed two things.

**Late reads were 3.4%, where we expected about 1%.** To save cores we gave the load machines three and not four, on the reasoning
that each had only 5,650 writes a second. They also ran three nodes each, and eight of the 55 larger machines were given mirrors. The two that recorded
histories were the worst, at 6 and 26%, and the best had 0.4%. That, and the hot reads' 0.56% from the same kind of servers, points at the
load machines again, but is not proof: each also has its own most-read keys, on machines of their own speed. We should have rehearsed
that exact size, and run one client that only read.

**The hot shard's writes collapsed at the power loss and stayed down.** A one-core primary that is full refuses writes, and clients
kept sending it as many requests. The [mend](mirrors.md#what-the-mirrors-waited-for) came minutes after the run's build. Even before the faults,
7.5% of that shard's writes took over 3 s. On 71 machines such a primary was 74% busy and its backups 26 to 29%, mostly by the cost of each request.

## A sixteenth of 1,000 machines, at twice the rate

The target for this version is 400,000 writes a second, from clients that write to all keys. We rehearsed it on 60 one-core machines
with three nodes each, 522 shards and 6.4 million records. Three load machines ran 16 publishers each, [as many clients as a node would have](wide-clients.md),
and offered 29,100 writes a second, of which a tenth are superseded. Two more read a hot shard, and one only read.

The limits allow 1% to be late. Each row is one run, and the changes between them are in [wide-clients.md](wide-clients.md).

| Hot reads a second | Late acknowledgements | Late reads | Late hot reads | |
|--:|--:|--:|--:|---|
| 50,000 | 15% | 29% | 42% | The servers were full |
| 22,000 | 5.5% | 8% | 8% | |
| 22,000 | 2.1% | 1.5% | 5.0% | Five minutes; 26,400 sealed a second; 0.5% late for the client that only read |
| 22,000 | 1.4% | See below | 1.7% | 70 s; 26,400 sealed a second; 0.12% late for the client that only read |

**None is within the limits.** In the last, the host took much of one load machine's time, and 66% of its reads were late. The other two had 0.1 to
2.6% in the intervals that we looked at. No root gap was over 2.3 s.

A hot shard does not shrink with the registry. On 940 machines its 128 mirrors would have 390 reads a second each, and the other machines none.
Here every machine is a mirror, so 22,000 gives each that load, and the rehearsal is harder than the real run in this one way.

After the third run 5% of the machines lost power for a minute, 10% were cut off for 25 s, and the leading sealer was killed. The longest root gap was 2.6 s,
and 0.9% of the writes were refused meanwhile. The hot shard's writes came back to their rate, with none late. A recorded history of 66,000
sealed writes and 310,000 proofs had no violation.

## The limits that a sealer puts on crowds

Sealing goes ahead of everything that nodes ask of a sealer, however many ask at once.

| What | Limit on each sealer | Past it |
|---|---|---|
| Nodes' reports | 256 at a time, between other sealers' messages and its own work | 64 MiB wait, or a 32nd of its memory budget, and then it stops reading |
| TLS handshakes | Half its cores; other sealers do not queue | Refused after 2 s |
| The opening key | 48 MiB a second | Refused after 5 s, or at once if 1,024 requests wait. The node waits up to 4 s, and asks the same sealer. |
| Whole shard maps, audits and `status` | 24 MiB a second | The same; the client hears `overloaded` |
| Connections from nodes | Two thirds of its limit on open files | Refused |
| Other connections | A sixteenth of that limit each: HTTP (4,096 at most), unfinished handshakes (4,096) and operators or joining machines (1,024) | The longest unused is closed; a visit is refused |

Those shares leave over an eighth of the limit for its disk and the other sealers, even if all are full at once.

## The whole map

With 30,000 nodes, a thousand of them took 29 s to fetch the whole shard map, since sealers ration it by the byte. It is mostly addresses that are much alike,
so it is now deflated, to a sixth of its size or less. With 9,000 stand-ins on a crowded machine, 300 requests took 0.6 and 0.9 s, against 3.9 and 5.8 s for v0.1.0.
With 30,000, a thousand requests now take **4.7 s**, and took 7.6 s in a run whose nodes were unevenly spread over the sealers.

## The opening key on five sealers

At full size the key is 23 GB, and every sealer kept all of it, starting from one that sent it to the others for 12 minutes.

| Option | Each sealer | |
|---|--:|---|
| Keep only the slices that no node holds | 8 GB | A shard that has lost all its replicas could not be restored from an export |
| A code of three in five | 7.7 GB | Every slice would take three sealers and a decoding, also at a start with 30,000 nodes. Not built |
| Points as one coordinate | 11.5 GB | A square root for each point read, and a second format for slices. Not built; it can be added to the next |
| **Three copies of each slice** | 13.8 GB | Chosen: any two machines can be lost, and a node still asks one sealer |

`init` deals the shares as hard links, so no sealer ever needs room for the whole. Sealers that share a machine keep everything, since
two machines might then hold all three copies. An upgraded sealer keeps what it has.
