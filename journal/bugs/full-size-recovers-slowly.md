# At the full size, the limits do not return after a power cut everywhere while the load lasts
State: open
Kind: broken promise
Found by: all three runs of the full size

**How it showed.** On about 250 machines, roots resumed in under 20 s, and nothing was lost. But the slowest write took 195 s,
15% of the acknowledgements were late after five minutes, and the hot shard did not recover.

**Cause.** Reads of cold epochs and learners' copies ran ahead of the nodes' checks and batches. Batches then grew too old to seal, which wasted their work, and the grants that
followed doubled the rate of seals. Nodes that caught up from a learner were sent whole shards. Lookups also starved the sealers' log.

**A partial fix.** A strained node [orders its work](../recovery-under-load.md). The tests are in `internal/testing/sim/strain_test.go`, with `TestCatchingUpFromANewCopyDoesNotCopyTheShard`
and `TestOnlyColdReadsAreTurnedAwayOnceTheyHaveHadTheirShare`. Each covers one cause. The collapse itself was reproduced only by hand, with real processes.

**That was not enough.** With those changes, 60 machines regained the limits in one run, after about 270 s. At [the full size on slower machines](../full-size.md#the-third-faults), which missed the limits even without a fault,
the sealers kept their leader and nothing was lost. But the slowest write took 215 s. After seven minutes 62% of the acknowledgements were late, and 3,000 shards a minute still failed over.
[Copies](copies-make-acknowledgements-late.md) for machines that stay off also keep some writes late.

**Checks and batches now have a share** that reads cannot take, from [one scheduler](../scheduler.md).

**The failovers are now bounded** by [one rule](../succession.md), in format 5. `TestFailoversDoNotFeedThemselves` shows their storm in a simulation of 12 nodes, and fails without the rule.

**It has now been run again,** [at the full size and on twelve dense nodes](../where-the-time-goes.md). Copies return sooner, but the limits were not back after 150 s in any run.

**Six more causes** were [found in those runs and removed](../power-cut.md). The last of them starved the nodes that clients have as seeds.
With those gone, [the full size](../where-the-time-goes.md#the-full-size-again) had under 5% of its writes late after 145 s, but was not within the limits after 190.

**Five states that kept themselves alive** were then [found and removed](../full-recovery.md), in the client, the backups and the planner.
In [the next run](../full-recovery.md#the-full-size-with-these-changes) 6% of the writes were still late after 135 s, as the checks got little CPU.

**A loaded node now [finishes its checks before it takes its load](../rushed-start.md).** On 24 nodes of full density, under 1% of the writes were late after 80 s, where that had been 145 s under a somewhat heavier load.
Those runs also showed that [refused reads swamped the seeds](refused-reads-swamp-the-seeds.md), which gets worse with the size, and that [slow nodes took others' shards](relieved-node-takes-all-shards.md).

**At [the full size](../production-runs.md#the-full-size), plain writes were then in time after 70 s,** in one run. Its transactions had been stopped after 32 s, and 1.8% of kept writes and 6% of reads stayed late.

**With 30,000 nodes,** one run of two still had 11% of its writes late 125 s after a power cut. It left no logs. Such nodes have next to nothing to check, so the rush does not help them.
[A run with the seeds spared](../production-runs.md#30000-nodes) still had 12% late after 100 s. The servers had recovered by 64 s. The late writes were those of three clients of 24, and the worst of them had lost over a third of its CPU. That cause is not found, and has no test.

**What is left.** A replica is no copy until all its pages are hashed, so the slower machines have three copies over 30 s after their return. `TestKnownAFullNodeIsACopyAgainThirtySecondsAfterItsReturn` shows that in the simulation, with the measured times.
