# Toward one measured delay for each node

## The problem

Many separate tests say that a node is behind. They disagreed, and on 24 machines [full nodes got no relief](bugs/full-machines-get-no-relief-in-a-fault.md) while [a returning one got all its shards at once](bugs/returning-machine-gets-all-its-shards.md).

## What is done

On the sealers, relief and hand-backs now go by one fact, `wire.Pace.Behind`. It says that a batch had waited half a beat for a core, by `cores.Queue.Delay`.
No excuse overrides it, no kind of absence exempts a hand-back from it, and no shard is sent to a node that reports it. How many nodes are relieved follows from the others' measured time, and no longer from a count.

| Option for how many are relieved | Why, or why not |
|---|---|
| All or none, by the share that is behind | It was that. Six of 22 got nothing |
| All or none, by the others' spare time | One node too many would again withhold everything |
| **As many as that time covers** | Built. Those that are relieved stop being behind, and the next plan measures again |

Up to an eighth are still relieved whatever the others' time, since a node may be behind for a reason of its own, such as a store that hangs.

## What is left

**The delay does not reach the sealers as a number.** A report has one bit, and a field cannot be added to it without a new format. So nodes are relieved in the order of their numbers, and not the worst first. And the ration is a quarter or nothing, where it could shrink with the delay.

These tests remain. The first four measure the same wait, with different thresholds and memories.

| Test | Measures | Used by |
|---|---|---|
| `Tracker.Behind` | The last report's bit | Hand-backs, the choice of a new primary, and recipients of relief |
| `paces.usual` | That bit in two reports of three, and longer for large shards (`lastingly`) | Relief |
| `cores.Queue.Behind`, as `Pulse.Behind`, with `FewBehind` | The same wait, held for a time | Flow control between peers, standing by, and aids |
| `Complaint.Behind` | The member's own lateness, or its stutters | Failover |
| `SlowProcessor` | Busy time beside the median | Relief |
| `SlowDisk`, in pulses and reports, and `Pace.LogWait` | The wait for the log | Flow control, failover and relief |
| `Pace.Lagging` | Lost cuts | Moving replicas |
| `Allowance.StoreBehind`, and the gate's own | The wait for the store, and that of reads | Admission |

The number to send is the age of a batch when the node attests it, which covers cores, log and store alike. With it the first four rows can become thresholds on one figure, and `SlowDisk` can go.
`BusyPercent` counts only the time with batches to compute. A node that is full of reads may so seem to have room, until it falls behind and is passed over.
