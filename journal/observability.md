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

**A stalled node is named from a window of 4 s.** The first version measured each epoch, and took the median of three like the
node's other figures. A node paused 90% of the time then mostly reported 0%: on waking it hears of several epochs at once,
so one report had all of the stall and the others none.

**The leading sealer tries each node's ports for clients.** A node dials its peers itself, so nothing else notices a wrong
address or a firewall.

| Who probes | Why not |
|---|---|
| The node itself | Behind NAT it often cannot reach its own public address |
| Its backups, who would complain | The publishers' port may be closed to them on purpose, and then every primary would be unseated |
| `status`, from the operator's machine | It would move no primary and raise no alert |

A port on which most nodes fail is ignored, for the same reason as the second row. Two misses in a row count, and only while
the node is up, or every restart would cost it its primaries for minutes. A firewall that lets sealers through and keeps
clients out is still not seen. At 100 nodes a second, a pass over 30,000 takes five minutes.

## On real machines

Five virtual machines of two cores, each with a node and a sealer from the release archive, took 2,000 writes a second. A
sixth ran Prometheus on the shipped files, unchanged. They had no systemd, so `serve` was started by hand. This is one run.

| What was done | Alerts |
|---|---|
| Nothing, for 80 s | None |
| One disk held to 20 operations a second | `SlowDisk` for its sealer after 37 s and its node after 58 s, and no other. `members` showed the node leading nothing, and no write was refused |
| Two machines cut off | `QuorumLost` after 31 s, for 39 of 128 shards, which `status` listed. `NoPrimary` and `WritesFailing` after 72 s, and `ProcessDown` for the four processes after 82 s. `/readyz` was still 200 |
| Healed | The alerts on shards and processes ended within 14 s, and `audit --full` passed |

`WritesFailing` reported 4,700 a second when about 600 writes a second were failing. It counts attempts, and now says so.

## How it is tested

`TestPrometheusFindsEachFault` runs Prometheus on the shipped files, with only the waits shortened, against real processes:
a delayed fsync, a node paused 90% of the time, a lost quorum and a lost majority of sealers. It runs every query of the
dashboard, and requires that the manual lists exactly the metrics that exist. `deploy/alerts_test.yml` then has `promtool` fire
all twenty alerts at their shipped thresholds and waits, each alone and none before its fault. Grafana itself was not at hand, so the
dashboard's layout has not been seen. The file passes the strict parser of Grafana's Foundation SDK, which found one missing field.
