# Credit from the socket to the store

## The problem

A sudden load was served worse than by v0.1.0, epochs past capacity alternated between full and empty, and a heavy preload dropped
messages between live nodes. We logged a node's window, queues and jobs every 150 ms, on four machines of 4 cores with 12.5 million records.

**The window counted a write until its seal, and was sized by what the node computes in an epoch.** But a steady load holds 1.4 epochs of
writes, most of them finished and only waiting. In the first epoch of 85,000 writes a second the caches were cold, so the window fell from
99 to 62 (in 128 KiB), where that load holds over 100. In the next epoch it was full after 0.9 s, and the cores then had no job for 0.8 s while senders
queued. What they had queued came in one burst after the seal, with no time to be read, checked and computed. So one cause explains both the cold
start and the alternation.

Two more came out of tests with a narrow link.

- A backup that was an epoch late, with nothing lost, was repaired all the same. It could apply batches only once it had all of them up to the
  *newest* cut. It now follows each cut that it has heard of.
- A primary sent every batch again that had missed two seals, which doubled the load on a backup that was merely starved. Batches then passed
  R17's 8 s, and went round for ever. That is how `TestANodeShortOfMemory...` failed on two cores: with its nodes stopped for 90 ms in each 100, it fails on the old code, and passes now.

## The limits

A write takes credit when it is read. It makes room for the next when the primary has computed it and a backup has sent a **refund**, which rides
on other messages. So the **window** is the finished writes, and the least of

- what the node computes in 55% of an epoch. Jobs are timed by the clock, so reads, other processes and a slow disk all narrow it;
- a first window, and what was lately refunded within 2 s, less what was refunded later. That finds the limit of a link or a backup.

The whole is at most half of the node's **limit**, which is a tenth of its memory for caches and queues, from 4 MiB to 64 MiB a core and 512 MiB in all.
It also leaves room for twice as many writes of other primaries, counted with the 216 bytes that each takes once decoded, and for what waits for the store.

A backup holds its refunds back while its store is far behind. What the slower backup has owed for 2 s comes off the window. One that has failed,
whose disk alone is slow, or that is 6 s behind holds nobody up: waiting for it would turn one bad machine into a slow registry.
The queue for a peer is a sixteenth of the memory, which is more than a window.

A write is refused with `overloaded` only when waiting would not help, or the window was ignored: the unsealed writes that the node leads reach the
limit, those that wait for the store reach twice that, a record has waited 1 s for the disk, or the shard's oldest batch has waited three epochs and 4 s.
