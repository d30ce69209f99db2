# What is left of a read's cost

This follows [gathered-reads.md](gathered-reads.md). The targets are 35 us for a batched read of the registry mix and 70 for a lone one, with aims of 20 and 45. **The changes here gained
little in all**, and this page mostly says why. Figures are from `perf`, on a shared Zen 5 virtual machine whose speed moved by half within minutes.

## Each part beside its floor

Three one-core nodes shared two cores, with 64 shards, 4,000 writes and 12,000 reads a second. This is one profile of each kind, from before the changes.

| us a read | Alone | Batched | [Floor](cold-reads.md#the-roofline) |
|---|--:|--:|--:|
| Writing to the socket. A third or more of it wakes the client's core, over loopback | 13.7 | 2.5 | 3 for all of HTTP, if batched |
| Reading, parsing, polling and pausing | 10.4 | 5 | |
| Openings | 10.3 | 8.1 | 5.6 |
| The page and the value | 7.4 | 5.9 | 3.2 |
| Finding the slot, and encoding | 4.4 | 4 | |
| Ranges, which are 2% of the reads | 8.6 | 7 | 1.5 |
| The scheduler and its monitor, for writes too | 9.5 | 8.1 | |

Old epochs add only 1 to 2 us here, in a short window. On dense nodes with six full shards a lone read took 149 us. Of that, 21 were system calls for the disk, about 25 were old epochs, and 6 cached
the neighbours of values. Most of what lies above the floors is waiting for memory.

## Comparing within one run

For the first three rows, a node switched between the variants every 370 ms, and we sorted the samples by their time. That resolves about 2 us, where runs in turn do not resolve 10.

| Change | us a lone read | Kept |
|---|---|---|
| A worker does not yield while other threads are free, and a port with one worker has no lookout | From 115 to 101, on a slow machine. The lookout was new, so older builds gain less | Yes |
| Pauses of 3 ms in place of 1 | From 101 to 96. An earlier run had 63, 61, 64 and 60 for 1, 2, 3 and 5 ms | 2 ms, which adds 0.7 ms to the median |
| `recvfrom` and `sendto` in place of `read` and `write` | 1.0 less, and nothing | Yes |
| A range is put together in memory that is used again | Its proof went from 0.65, 0.68 and 0.67 of `Look`'s time to 0.59, 0.62 and 0.55 | Yes |
| Batches and ranges take the shortcut. Batches had lost it when clients began to send `User-Agent`. A connection that brings mostly those is not lent | About 3 for a batched read by the profile, which the runs below do not show | Yes |
| A batch's directories and the ways to its pages are fetched side by side: [the patch](../research/reads/staged-prefetch.patch) | Under 1 of 85 | No |
| The pause is a raw system call, so that the monitor backs off | 3 less in the monitor, and 2 more in the worker | No |

We had expected longer pauses to halve the openings, as they fill the lanes. But a round of seven already does, and the socket's write costs the same in any round.

Answering ranges within a round was not built. It would save about 3 us, and a dense node, whose ranges need the disk, would lose as much by trying.

## The result

The same shape took 3,000 writes and 9,000 reads a second, in turns. A cost includes the whole scheduler. `Store.Look` hardly changed, so its time, in brackets, shows the machine's speed.

| us a read | Alone | Batched |
|---|---|---|
| 28152d26 | 48 (5.5), 71 (7.4), 65 (7.3) | 30 (4.9), 45 (6.9), 37 (5.5) |
| 4ace2086 | 75 (8.1), 63 (6.8), 64 (7.4) | 51 (7.7), 40 (6.8), 34 (5.4) |

Against that yardstick the means differ by 2% at most. Both builds are near the targets at this rate, and far from the aims.

Five quiet cores without AVX-512 IFMA ran the read-heavy shape with 64 shards and four reads for each write, three times for 12 s. **At 8,000 reads a second for each core, p99 was 9, 10 and 9 ms**, and the cores were about half busy.
The round before, at 6,000, followed the preload at once. It had **118 to 137 ms**, from its first two seconds. The shards had no leaves yet, being smaller than those for which
[an idle primary made them](hot-start.md). It now does so from 64 slots, and we did not repeat the runs.

## Fewer wake-ups

The scheduler and its monitor were a quarter of a lone read, and the proofs' own profile was flat. Waking a thread costs these machines about 15 us. Nodes again switched between variants within one run, now every 2 s.
Figures are us for a read, with the whole scheduler. The plain shape had 1,800 to 2,300 reads a second for each node, and a small dense one 1,000. The machine's speed differed by half between rows.

| Change | Plain | Dense | Kept |
|---|---|---|---|
| A pause is a kernel timer in the runtime's poller. A sleeping system call kept the monitor looking every millisecond | 78 to 69 | It does not pause | Yes |
| The pause is a raw system call | 78 to 71 | | No |
| The lookout has an alarm that rounds put off, where it woke every 4 ms | 98 to 98 | 325 to 314, and 305 to 294 | Yes |
| A worker with time to spare waits for the disk itself. Others then wait for a millisecond at most | 98 to 100 | **314 to 318**, and 294 to 286 | Yes. The scheduler's part fell by 3 in both, and the rest is within the noise |
| Disk reads as raw system calls | | The monitor's part halves, by 6 to 10 | No: a disk that hangs would stop the collector, and so the whole node |
| Pauses from 400 reads a second | | 191 to 182 | No: it about doubles the median |

What is left of a plain read is 12 us for the socket's write, 13 for openings, 7 for the page, 7 for ranges and 6 for reading and parsing.
