# Seeing trouble

## The problem

Running v0.1.0 as a new operator showed that its metrics described a healthy process well, and a sick cluster not at all.
With five of 16 shards lacking a quorum, every `/readyz` was 200 and the manual's one alert, on the root's age, stayed
quiet: roots go on without those shards, by design. Nothing timed an fsync. A node paused 90% of the time looked well.
And `root_age_seconds` was left out on a node with no root, which is a node that restarted during an outage.

## Decisions

**Sealers export the cluster's health.** Three places could.

| Who reports a lost quorum | For | Against |
|---|---|---|
| Each node, for its own replicas | No new traffic | A shard whose three nodes are down is reported by nobody. Participants' nodes may not be scraped at all |
| The leading sealer | It already knows | The series moves with each election, and vanishes when there is no leader |
| Every sealer, asking the leader at each scrape (chosen) | Five fixed targets cover any number of nodes. Costs nothing unless scraped | A sealer that is cut off repeats an old view |

A sealer keeps its last view and exports its age. The rules use only views under 30 s old, and `NoLeader` fires when there
is none. The first rule said 5 s, which one slow answer from the leader would have crossed, since a scrape then serves the
view of the scrape before.

**An unknown figure is NaN or +Inf, never absent**, and the counters of failures start at zero. A comparison with a missing
series is silently false, and `rate` misses the first step of a series that is born at 1.

**Fsyncs are timed at the file system**, by a wrapper that the daemon hands to both roles. That covers the log, the store
and the sealers' log in one place. A histogram was the obvious form, but it records an fsync only when it returns, so a hung
disk would look idle. Two counters, with time counted as it passes, make the mean infinite instead.

**A stall is the lateness of the event loop's timer.** It catches SIGSTOP, swapping, a throttled container and a blocked
loop alike, with no goroutine of its own. It undercounts pauses that are much shorter than the gap between ticks.

**`/readyz` stays 200 without a quorum.** A load balancer would otherwise drop the last replica of a shard, which is the
one that still serves its proofs.

**Every member reports a shard's size.** Only primaries did, so `status` showed 4,020 of 6,020 records while some shards had
none, which reads as lost data. Keeping sizes in the sealers' log would survive even the loss of all three members, but it
changes the stored format and grows every seal for a figure that proves nothing. In that last case `status` says "at least".

## How it is tested

`TestPrometheusFindsEachFault` runs Prometheus on the shipped files, with only the waits shortened, against real processes:
a delayed fsync, a node paused 90% of the time, a lost quorum and a lost majority of sealers. It runs every query of the
dashboard, and requires that the manual lists exactly the metrics that exist. Grafana itself was not at hand, so the
dashboard's layout has not been seen.
