# With no fault, some write missed its seal every 10 to 20 s, and took 4.1 to 4.6 s
State: not reproduced
Kind: broken promise
Found by: [a benchmark](../failover.md) on eight virtual machines, at 70% of their peak

**What was tried.** On one machine, with `bench`:

| Nodes | Cores | Writes a second | Runs | Slowest write |
|--:|---|--:|---|---|
| 16 | Six in all, on a quiet machine | 5,000 | Three of 60 s each, on 4e21f80 and 77f7127 | 2.5 s, and 2.5 to 2.7 s |
| 4 | One each, about 40% in use | 18,000 | One of 20 s | 2.5 s |

No write missed a seal. A write does so if its batch is held up in the last moments of an epoch, and the virtual machines lost time to their hosts, which is the likeliest cause.
A collection or a fold [did the same](../peak.md#three-causes) to a half-busy node, which now leaves more time.
Neither those machines nor 70% of the peak were tried again. Past its capacity a node [does answer late](overload-delays-taken-writes.md).

**On 24 dense machines it did not show either.** At 28,200 and at 39,700 plain writes a second, under 0.05% of the writes were late after the first 10 s. A few stretches of 10 s had one of about 3 to 4 s, and some hosts took a third of their machines' time.
Nodes that we stopped for 0.25 s at a time gave 4.1 s too, so stalls of the host remain the likeliest cause.
