# Under overload, reads are answered late, in place of being refused at once
State: open
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestKnownReadsThatCannotBeServedInTimeFailAtOnce`, `TestKnownAFloodOfReadsGetsItsShareOfASharedCore`

**How it showed.** At three times the peak, most reads were late by seconds. On three nodes with 128 shards a fifth then failed.

**Cause.** Overdue jobs stopped yielding, so reads waited for a core, which the gate does not see. Where it did hold them, it made the few requests of each client wait, and refused none. The rest queued in the client.

**Fix, in part.** Nodes refuse the reads that stay past their share, and ask for a short pause, which the clients sit out. [The journal](../refusing-reads.md) has the runs.

**What is left.**

- Both clients keep the excess of their callers' reads waiting. A Go client that failed it unsent left only 2 to 4% slow, but [failed most of a burst too](burst-of-reads-is-shed.md), so that was undone.
- On nodes that share cores, jobs still stop yielding, which the second test shows.
- With its reads, a registry that is held in memory sealed 0.81 of its peak, where the aim is 0.9. That was measured with the client that failed the excess.
- Without that client, three nodes on two cores were offered 39,000 writes a second, at a peak of 13,000. In one run they sealed 13,900. Of the reads 90% were late, and 9% of all failed, where 30 to 40% had with it.
