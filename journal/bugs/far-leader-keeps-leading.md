# A sealer whose link grows slow keeps leading
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownALeaderWhoseLinkGrowsSlowGivesWay`

**How it shows.** The delay on the leading sealer's link is raised gradually, as when a queue fills. All other machines are sound. It goes on leading for 100 s or more, and `status` shows no trouble. That showed in 5 runs of 6 on real processes.

| Each way | Typical put | Typical transaction | Transactions that failed | A root every |
|---|--:|--:|--:|--:|
| 0 | 1.3 s | 1.4 s | None | 1 s |
| 0.3 s | 3.8 s | 8 s | 23% | 1.3 s |
| 0.6 s | 9 to 13 s | 28 to 44 s | 6 to 34% | 2.4 s |
| 0.7 s | 16 s | 47 s | 25% or more | 2.7 s |

If the delay comes at once, it looks like silence, another sealer leads, and puts take 1.3 s. In the simulation the typical write takes 6.2 s at 0.6 s each way.

**Cause.** `Replica.lead` resigns only if it hears no majority or its disk stalls, and followers campaign only after silence. Heartbeats are pipelined, so a long link is never silent. Each seal needs several of the leader's round trips.

**What would fix it.** Each sealer already measures its round trips, to space its campaigns. They could tell each other those, and a leader that is far slower than another could hand over. That needs a new field between sealers, and a margin against flapping. It was not tried.
