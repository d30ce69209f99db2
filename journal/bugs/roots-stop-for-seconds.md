# Roots stopped for 7 to 9 s, once with no fault
State: not reproduced
Kind: broken promise
Found by: the recorder, in two of four runs on [many one-core machines](../full-size.md). `bench` saw no gap over 3 s in that series

**What was tried.** On a quiet machine of 32 cores, with five sealers and 512 shards, three turns each of 4e21f80 and 77f7127:

| Nodes | Cores for all processes | Offered a second | Time | Longest gap, 4e21f80 | 77f7127 |
|--:|--:|---|--:|---|---|
| 16 | 6 | 5,000 writes | 60 s | 2.1 s | 2.1 s |
| 16 | 4 | 150,000 writes | 60 s | 2.2 to 2.5 s | 2.2 to 2.4 s |
| 40 | 6 | 60,000 writes and 8,000 reads, from a client that never gives up | 40 s | 2.5 to 4.2 s | 2.6 to 3.0 s |

The gaps are as `bench` saw them. One passed 3 s, on the older commit with 45 processes on six cores, and none came near 7. No answer was wrong, and no outcome unknown.

The recorder may have been starved itself, as other load machines of that series were. That is a guess. Separate machines and their network were not tried.

They since have been, on 24 dense nodes with five sealers of one core, through overloads, lost nodes and power cuts. In the three series whose sealers logged their stages, no seal was proposed over 0.31 s after it was due. That leaves out the cuts themselves.
One cause of such gaps is known from the full size: [the leader's loop took seconds for transactions](../choice-in-a-job.md), and leaders changed. The recorder's few transactions are unlikely to have done that.
