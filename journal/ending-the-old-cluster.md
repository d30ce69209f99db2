# Leaving one cluster after a recovery

A hand-over keeps the old sealers from signing an epoch of the new log. It did not keep them from running, and whatever they acknowledged was lost.
The manual's own drill [restarted them](bugs/drill-restarts-the-old-cluster.md), and the new folders could [start twice](bugs/recovered-folders-start-twice.md). No option was timed.

## Telling the old cluster

| Option | Outcome |
|---|---|
| The old archive finds the hand-over in the bucket | It was the only way, once a minute. It now looks in every beat, which is 43,200 reads a day |
| Anyone who has the new key posts it to an old node, which tells the sealers | **Chosen.** The key proves itself, so the request needs no credential. `init` and the clients send it |
| A file in each new folder, with a name that no old one has | **Chosen,** for a copy that replaces nothing. It lies in each process's folder, so a process that is started alone sees it too |
| Sealers seal only on a lease from the bucket | It alone would close [the open bug](bugs/untold-old-cluster-acknowledges.md), and any outage of the bucket would stop all writes |
| Sealers that stop tell all nodes | 30,000 handshakes, for nodes that can acknowledge nothing any more |

A stranger could send a key with a thousand successions under founders of their own. So a node first compares the founding bytes, and checks at most ten keys a second.
The archive does not stop. It is the one process that keeps telling sealers which start late.

## Branches

If the backup missed the last succession, the hand-over follows an earlier one. But so does one that dismissed keys have signed, and anyone may post that.

- A node passes a branch on, at most once in 5 s, and goes on.
- The sealers stop if most of the keys that are appointed now have signed it.
- That misses a recovery by keys whose dismissal never reached the bucket. So they also stop if one of their archives shows it, which takes hand-overs only from its bucket.

The last rule lets whoever has most of the dismissed keys, and an archive or its bucket, stop the sealers. They forge nothing by it, and deleting the `handed-over` files undoes it. We prefer that to acknowledging lost writes.
A sealer judges by its ledger, which after a start it has only once it is in a group. So a minority may be left running, but none that can seal.
A node that was down during a dismissal, and has not caught up, can be stopped by those keys alone.

## The first start

Copies of the folders share every key, so something outside them must choose.

| Option | Outcome |
|---|---|
| An operator's command claims the start for the sealers that are running | One more step in the drill, so every script for the earlier release would hang |
| Each start draws its own first epoch within the log | The epochs would differ, but two clusters would still run, and neither would declare the other's writes lost |
| A presigned request in each folder | It would expose less than a credential, but covers neither listings nor the names of [ballots](recovery-plan.md#one-winner) |
| **Each sealer claims its own seat in the backup** | Chosen. A founding already needs most sealers to have the right, and two majorities share a seat. Consensus is unchanged |

The number is in the sealer's `data/`, so a sealer that loses its disk loses its claim, and joins the others as an empty one does. Copies that are made after the claim are [copies of running machines](bugs/copied-majority-signs-twice.md).

**Cost.** The sealers' folders have the bucket's credential until the claim, and a recovery waits if the sealers cannot reach the bucket. A backup in a folder is often not on their machines.
To wait there would break every such recovery, so they start without a claim, and log it. That is [a limit](bugs/recoveries-that-share-nothing.md).
