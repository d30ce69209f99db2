# Writes travel in company

## The problem

At the full size a write cost the nodes 387 us, against a floor of 38. A node leads 830 writes a second in 33 shards, and has 12 peers. So a batch has 25 writes,
and each message, signature, job and fsync was paid for by one or two batches, with cold caches every time.

The same code takes 29 us for a write when two cores are kept full of writes alone. **So the cost is in how often a node changes its work, and not in the work.**

## How it was measured

- **Seven nodes** of one core's settings, with 117 shards of 34,000 records and 3,300 writes a second. Two nodes then share as many shards as at the full size, and batches are as large. A node's own chores weigh twice as much.
  The builds were patched to keep no backup's pages, as at the full size.
- **Three nodes** of 1 GiB with 30 full shards, where the size of the heap matters.
- **Profiles of 21 real nodes of 246, and of 20 of 60.** These were different machines, so they show only shares.

Rivals ran at the same moment on the same three cores of a busy machine. Figures are us of the nodes' CPU for a sealed write, from `perf` with the kernel. One build differs from itself by up to half between runs, and by about 3% within one.
No answer was wrong in any run.

## Each cost beside its floor

These are from the real nodes. The second column has others' work on the curve too. The floors are counts times the prices of warm operations.

| Part | Before | After the first six changes | Floor | What it is paid for |
|---|--:|--:|--:|---|
| Reads, and the curve | 164 | 158 | 27 | Not this entry's subject |
| Applying | 32 | 32 | 5 | 10 KB of a page from memory, 220 hashes, and 850 bytes of multiproof |
| The loop | 39 | 28 | 0.9 | 100 replicas at each seal and review, and a pass for each message |
| Messages among nodes | 40 | 30 | 2.7 | 2.7 KB a write, and 48 pulses a second each way |
| Signatures | 27 | 14 | 1.4 | Each message of a publisher, on three nodes |
| Publishers' streams | 19 | 5 | 1 | The same messages |
| The WAL | 12 | 8 | 0.6 | Each append: a write, an fsync and five looks at the file's name |
| Commits and upkeep | 12 | 14 | 0.7 | |
| Go's scheduler and collector, and the rest | 42 | 36 | 0 | Wake-ups, and six threads on one core |
| **A write** | **387** | **324** | **38** | |

## What was built

| Change | Why | Its own gain |
|---|---|---|
| **A backup does its primaries' batches together** at any modest load, and a batch leaves with its aids and terms. A state diff waits for the next review | Only light nodes did, and a node with cold pages never counted as light | 256 to 206. Fsyncs 33 to 14 a second. Acknowledgements' p99 1.83 s in both |
| **A lane holds its writes for its node's round** | A lane left at 16 writes, and a client of few nodes left for all whenever one was near its round. A rest that had been told just before a round was of no use after it | With the next two rows, 159 to 145. Signatures and streams, 14.4 to 7.3 |
| The backup after the primary attests first | By the shard's number, both backups of a group attested for each primary. Now half of a node's peers send it nothing that a seal waits for | Not timed apart |
| Busy nodes pulse at the same moment | Their offsets are for nodes that share a machine | Not timed apart. Messages 12.6 to 10.7 |
| **A state diff carries the commitment** | The third replica's sum only showed that its own earlier digests were the others'. A checksum shows that too | Not timed apart. Both backups' sums took 15 us on the real nodes |
| Clocks are read without the runtime's knowledge, and 16 writers stay | Each reading woke the monitor thread, and each burst of pulses grew eight new stacks | Within the noise |
| **Huge pages are joined again** | See below | 163 to 148, and 144 to 139 |
| **A round goes route by route, with one fsync** | See below | Fsyncs 14 to 9 at 8,000 writes a second, and 20 to 10 at 18,000. CPU 3% less in both |
| **A busy node closes 60 ms of work at a time,** and not 20 | Past the peak its speed fell, so its steps shrank, and each write paid for more fsyncs and emptier lanes | The plain shape near its peak: 58.1 to 56.4, and 90.1 to 86.3. In overload, 114 to 94. That made the median acknowledgement 25 to 62 ms later, so such a round now begins later by the difference: 1,220 to 1,232 ms, against 1,208 to 1,232 with short steps. The CPU figures are from before that |

### Waiting costs no time

A write is answered at the seal, so it gains nothing by being attested early. Rounds lie between 10 and 60% of the gap, and a backup waits until its own round is over, or until a time of its own between 45 and 70%.
What comes later is done at once. The price is less slack before the seal. So a node stops waiting for ten gaps after a miss, a slow fsync, or any trouble of a peer, and dated batches and transactions never wait.
The real nodes had 0.12% of their batches late afterwards, and other machines 0.8% before.

A publisher sends at three quarters of the rest, and again just before the round. With one message, a publisher that stalled at that moment would make a second's writes late, and now only the newest quarter.
A thin lane keeps to the first rule alone, since a crowd's writes would otherwise all come in the same 30 ms.

### What only real machines showed

**The first change did a third of what it had done here.** The real nodes still had 38 fsyncs a second. A job there shares its core with tunnels and readers, so a round was spread over 190 ms, where ours were not spread at all.
Each of its ten ticks had an fsync, a job and a report, and ended the wait of the other primaries' batches. A quarter of the rounds were also too long to count as roomy.
Now a round of up to 45% of the gap takes the shards with the same backups in one step, and syncs once at its end. Taking all at once would send 2 MB in one burst, which reads would wait behind.

**The heap had lost its huge pages.** Advice that [splits a page with a hole](memory.md#what-the-kernel-does-not-count) took 3.5 to 6 us a write, which it could only if most pages were small.
On three dense nodes, 24 to 52% of the heap was still in huge pages after the preload. The kernel joins them again at only 1.6 MB a second. Joining one node's by hand took it from 1.00 and 1.13 times its neighbours' CPU to 0.95 and 0.94.
A node now asks which pages are resident, splits only those with new holes, and joins those that have filled again. That keeps 85 to 94% in huge pages.
A first touch took 6 ms for each, so joining has 2% of the time, and a page that is holed again waits twice as long.

## Against the release

**All three targets were missed.** These have everyone's work up to `ab205f44`, against the release at `3a833e14`. Both ran at the same moment on the same three busy cores, three times.
Figures are the benchmark's us of the servers' CPU for a write. They are smaller shapes than the benchmark's, and not its runs.

| Shape | The release | Now | Times less | Target |
|---|---|---|---|--:|
| The seven nodes, 3,300 writes a second | 224, 219, 260 | 214, 196, 242 | 1.04, 1.11, 1.07 | 1.5 |
| Three dense nodes with 15 full shards, 7,000 a second | 122, 153, 129 | 123, 155, 134 | 0.99, 0.99, 0.97 | 1.4 |
| Three nodes with 128 shards, 11,000 a second | 91, 93, 91 | 91, 93, 94 | 1.00, 1.00, 0.97 | |

So the changes have won back what a seal each second had cost, and little more. On the seven nodes the acknowledgements' p99 is 1.85 to 1.95 s, against the release's 2.38 to 2.40.
In the last shape read p99 was 68, 105 and 76 ms against 49, 48 and 42, with both load generators on one core. The cause was not found. With and without the first change, in turns, it was the same.

At 8,000 writes a second, in turns, a second of CPU did 2.3, 2.2 and 3.0 times the writes of etcd 3.4.16, against a target of 3.5. etcd held 300,000 records and we held a million.

The last three changes of the table above were not measured on real nodes.

## What did not pay

| Tried | Result |
|---|---|
| [State diffs for backups whose pages fit](../research/aids/state-diffs-everywhere.patch) | The plain shape took 73.6 us against 77.2, and 94.3 against 103.3, with the same acknowledgements. But the third replica then hides no slow attester, and is cold when it must take over at the peak. In overload, without IFMA, it sealed 3,700 a second beside 7,000, since it falls back on the disk just when it has no time. We kept it warm |
| One thread for Go code whenever no job runs, however busy the node | 134 us against 143, but read p99 7.5 ms against 5.8. At the full size the reads' tail is the limit, and half of the core is idle |
| Prefetching the read path's code when a node wakes | 4,600 lines took 19 us to fetch and saved 13, of 160. Each round drew at random whether to. So cold instructions are under a tenth of a cold read |

Counted, and not built:

| Idea | Why not |
|---|---|
| Half the pulses | About 3% of a node, for a failover that is up to 0.25 s later |
| The third replica checks no signature until it has to attest | About 3 us, but it could then neither count a publisher's rate nor accuse a primary |
| Commits every four seconds | About 2 us, most of which readers would pay again for three more layers of changes |
| Fewer copies between the socket and the WAL | Each of the five is 0.4 to 0.8 us, and only two of them touch cold memory |
| Hint files that build on the last | They cost about 4 us a write in the long run, and 15 just after a preload. They would have to become a second store |

## Wrong guesses

- *A node has hundreds of peers, and fewer would be the cure.* [Placement](placement.md) already gives it twelve.
- *The write path collapses past the peak.* With writes alone, two overloaded cores sealed 60,900 a second against the release's 56,400. With reads they sealed 18,000 against 31,400, in one run each, since a read that has queued asks for older terms.
- *A pulse's offset could not matter to a node without peers.* Such a node counted as busy, and so began off its beat.
