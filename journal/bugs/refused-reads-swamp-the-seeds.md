# Reads that busy holders refused all went on to the seeds
State: fixed
Kind: broken promise
Found by: a developer (a model), in the metrics of 24 dense nodes
Test: `TestReadsOfBusyShardsSpareTheSeeds`

**How it showed.** In the 75 s after a power cut, 16 nodes each refused 8,000 to 16,000 reads of keys that they did not hold. The other eight refused under 2,000.
A registry has as few seeds however large it is, so at the full size each would get ten times as many. That fits the twentieth of the nodes which had hardly begun their checks [after 130 s](../full-recovery.md#the-full-size-with-these-changes), but we have no counts from that run.

**Cause.** [An earlier fix](../power-cut.md#what-the-runs-showed) let only one such read a second go to the seeds, and had four holes.

- It knew only `recovering`. A read that was refused as `overloaded` or `unavailable` asked twelve seeds.
- The limit began when a whole search had failed, which takes ten seconds.
- It ended whenever a holder answered a read that had been to the seeds.
- Every round of a read but the first asked one seed anyway.

**Fix.** All three refusals count. The limit begins with the first stranger that lacks the shard, lasts for 5 s, and ends early only if a node beyond the map answers. Meanwhile later rounds keep to the map, which is still refreshed.
In the test, 400 reads made 4,520 requests to the seeds, and now make under 480.

**What it costs.** While a client has busy shards, a false map that names only nodes which feign to be busy is found out by one read a second, and not by each. The TypeScript client is unchanged, and was not measured.
