# One slow machine or disk near the peak got 1% of the writes refused
State: open
Kind: broken promise
Found by: benchmarks of [a slow machine](../capacity.md#half-speed) and [a slow disk](../dense.md#where-it-stands)

**What was tried.** Each node had a core of its own, and busy loops then shared one of those cores. `bench` gives up a write that has had no credit for 2 s, and calls it refused.
In the last two rows it was changed to wait, as the client does by default.

| Nodes | Writes a second | Loops | Runs | Refused | Acknowledgements beside the loops |
|--:|--:|--:|---|--:|---|
| 6 | 12,000 | 2 | Three each of 4e21f80 and 77f7127 | None | The slowest took 3.2 to 4.2 s, and 3.6 to 4.1 s |
| 4 | 18,000 | 1 | One | None | p99 2.4 s, as without the loop; the slowest 2.8 s |
| 6 | 30,000 | 1 | Three each of 4e21f80 and 77f7127 | None | p99 **4.5 to 5.1 s, and 4.6 to 5.7 s**, from 2.4 to 2.5; the slowest 9.3 s |

So no refusal showed, and those that were seen were probably `bench`'s own: a wait as long as the last row's is what it gives up. The wait is real. When half a core is too little for a node's share,
its publishers are slowed, as in [any overload](overload-delays-taken-writes.md), and only spare capacity or cheaper writes shorten that. A slow disk was not tried.

**The reads are fixed in the Go client.** With one node of six stopped for 80 ms in every 100, a tester (a model) also saw the reads' p99 stay at 67 to 71 ms, where one run of b9282241 gave 15.
Each stall was too short to shun the node for, and hedges are rationed. The client now [passes over a node that keeps stalling](../giving-way.md). The worst 4 s of three runs had a p99 of 17 to 21 ms, from 77 to 80.
`TestReadsLeaveOnlyAHolderThatKeepsStallingAlone` and `TestEveryReadOfANodeThatKeepsStallingIsHedged` test it. Those reads cost a backup more, but the servers' CPU time did not rise.

**They are fixed in TypeScript too.** It keeps the same record (`js/src/stalls.ts`), and reads from another node that is less than 20 ms farther. It has no hedge that short, so it gives the node another try after 30 s, which costs a few slow reads.
"reads leave a node that keeps stalling" in `js/test/traffic.test.js` tests that on a simulated clock. Real processes were not timed.

**What is left.** The late writes: 1 to 3% in the worst 4 s of those runs, and the slowest took 4.5 s.

**With [a seal each second](../seal-schedule.md),** no write was late beside a node that was stopped for 80 ms in every 100. The slowest took 1.9 s at 1,500 and at 6,000 a second, from 4.4 and 3.0 s, in one run each.

`TestASlowMachineMakesNoWriteLate` has a node whose jobs take ten times as long, in the simulation.

**A node that has too little CPU left for its share** cost 7 s and refusals. It [now costs 4 to 5 s, and none](../full-recovery.md#a-slow-node). That is still over the limit of 3 s, so this stays open.
`TestKnownAVerySlowMachineMakesNoWriteLate` shows it in the simulation, with jobs that take fifty times as long.

**With [one delay for each node](../one-delay.md)** such a node is seen within two seconds, and its shards move with the next beat, or the one after if they are large. Beside three slow nodes of twelve, 0.3 to 1.1% of the writes of 40 s were late, from 1.5 to 2.6%.
The slowest still took 4.1 to 5.8 s, and by our estimate [no move can bring that to 3](../one-delay.md#what-stands-in-the-way). In the simulation it takes 3.6 s.
