# What the copy of a lost node's shards costs

## The problem

With twelve dense nodes, three copies returned 300 s after a machine was destroyed. On one machine, refilling an emptied node cost about three times the CPU of sending its files over TLS and hashing them.
We took those for one problem. They were two.

## The plans set the pace

A node could take part in 128 MiB of copies at once, which is one full shard. A copy holds that room from its plan until the learner has caught up and said so, which is some epochs more than it takes.
And a lost node's shards lie on only a few others. `TestALostNodesCopiesKeepTheOthersBusy` has the real planner, twelve nodes of 100 full shards, and copies that take a node one epoch.

| Room for a shard that lacks a member | Until all have three copies, with the 30 s of grace |
|---|--:|
| 128 MiB | 230 s |
| 256 MiB | 156 s |
| 384 MiB | 108 s |
| **512 MiB** | **94 s** |

So no gain in CPU could have reached 150 s. The small room once kept copies from the writes, which the nodes' scheduler now does.
We stopped at the room that last copies already had. Over 10 Mbit/s, more would outlast the 15 minutes after which a learner is dismissed.

## The CPU

| Option | |
|---|---|
| Send the tables and the pending rows as they are | The peer is not trusted. Replaced rows and stored leaves cannot be checked against the sealed commitment, so the receiver would have to parse, merge and rewrite them all the same. It would also send 306 bytes a record and not 236 |
| **Send keys and values, and write tables from them** | What we had. It moves the fewest bytes, and the hashing that it needs is that of the floor. We kept it, and removed what it did twice |

| Found | Change | By itself, in nanoseconds a record |
|---|---|--:|
| Values were hashed one by one | All those of a reply go through the vector kernel, each into its place in the page | 235 to 105 |
| Each record became a change, then an entry, then an item of a compaction | Entries are made at once, and written in stretches. The sender reads stretches too | Not separated |
| Pages were hashed as a write does, looking for stored leaves | They are hashed as the check does | 156 to 125 |
| The receiver cached every page | Only those of shards that it is to lead. On an empty node that was a quarter of the copy | 200 to 65 |
| Each megabyte was allocated at both ends | Replies lie in spare buffers. The senders' collector took 0.08 s, and 0.19 before | 25 |

These come from profiles of different runs, on a machine whose speed varied twofold. Prefetching a reply while it is parsed gained 10 to 25 ns in a benchmark, and was left out.

**What still stands in the way.** A value that is pending lies in the log among those of its batch, so the sender reads each by itself. With a sixth of the records pending, its reads cost twice as much.
Reading a shard's pending values once, in the log's order, would end that, for up to 35 MB of memory for each copy. The transport also copies each reply three times, which is about 60 ns a record.

## A node that returns

At the full size, half of the nodes that returned after 60 s [had fetched whole shards](full-size.md#the-second-faults). They were those with odd numbers, and a node chooses among equal sources by its number.
The second source was a learner, to which every record is a change. Learners have since come after the members, and we could not bring it back: an odd node that was away for 60 s, beside learners, was sent 9 MB for 12 full shards and wrote 8.
It now hashes only the pages that changed before it takes batches, and moves its commitment by those alone.

## Results

One of four one-core nodes was emptied, and got 4.4 million records back, beside 400 writes a second. The old program is `8a6c371e`, and the new one also has the scheduler. They ran in turns on a busy machine.

| | Before | After | 1.36 GB of files over TLS, hashed |
|---|--:|--:|--:|
| Seconds until it serves all | 14.6, 19.3, 19.8 | 8.6, 8.5, 5.7 | 13.3, 5.1, 4.0 |
| CPU-seconds of all four nodes meanwhile, with their load | 10.0, 11.1, 12.3 | **10.8, 11.3**, 8.5 | 4.3, 4.1, 3.8 |

**So the CPU missed its aim of a third.** The profiles' gains above come to about a quarter of a copy, and do not show through this noise. Most of the time that was gained is probably the scheduler's, which ended the pauses.
The disk, TCP, AES and SHA-256 cost the same as in the floor, and are about half of a copy's profile.
A profiler that had been left running sampled the nodes' cores throughout these runs, and those of [the quick start](quick-start.md#results), for both programs alike.
