# After machines are lost, writes are late while their shards are copied
State: open
Kind: broken promise
Found by: the run at full size

**How it showed.** After 12 of 240 one-core machines were cut off, their shards got learners. For 20 s of the copying 9% of all acknowledgements were late, and over 1% for about three minutes.

**Tries.** On one machine, a wiped node copied 20 million records under load, on cores at under half speed. No acknowledgement was late during its first 40 s. That has no tunnels, and the values were small.

**What was done.** Copies that nobody waits for now pause during the main round. On 60 machines that left 2.5 to 5% of the acknowledgements late for about a minute. The slower tenth of
the machines were then about 90% busy or stolen, and copied 20 to 30 MB a second. So copies are now also [paced by the busier end](../recovery-under-load.md#the-order-of-work). That has not been shown to be enough.

The busiest nodes skipped that pause for the main round, and a copy's receiver never paused by itself. [Both now do](../giving-way.md).

Those pauses are gone. Both ends of a copy are now [upkeep](../scheduler.md), which gets the free cores and otherwise 15% of the time.

**Test.** `TestEachClassHasItsShareAndWhatIsLeft` and `TestUpkeepGoesOnBesideBatchesThatNeverEnd`.

**Cost.** Copies take longer on busy nodes, by how much was not measured.

**What was left then.** To show that this is enough. On one machine under 1% were late, before and after, so that says nothing of the full size.

`TestCopiesMakeNoWriteLate` now has it in the simulation, and fails if batches wait for upkeep. Upkeep also [gives way to batches that are behind](../power-cut.md#the-order). The case on six nodes had no late write in two runs.

**It seemed to be enough,** and the bug was closed with no further change. In [one run of the full size](../where-the-time-goes.md#the-full-size-again), 12 machines were off and their 1,152 shards got learners. In the three stretches of 10 s after the last shard had its quorum back,
0.6, 0.4 and 0.3% of the acknowledgements were late, against 0.15 to 0.4% without a fault. Reads were later than usual meanwhile, at 5 to 9% against 2 to 5%.

**It is not fixed.** A later run, of `c9ce87ec`, had 246 nodes of one core. They sealed 212,000 writes a second, and served a hot shard's 50,000 reads a second. The machines were 63% busy or stolen before the fault.

| Fault | Late writes |
|---|---|
| None | 0.3% |
| Two machines were destroyed | 1 to 4% while their shards were copied, which took about 105 s. Up to 0.9% were refused |
| Twelve machines and the leading sealer were off for 60 s | The share grew to 14% while they were off, and to 22% just after they returned. It was under 3% about 50 s after their return |

**One way in which it happens.** `TestKnownALostMachineMakesNoWriteLateBesideABusyOne` simulates six nodes, of which one takes a second for a batch. That time is chosen, and not measured.
Once the planner has judged that node, the slowest write takes 1.9 s. Then another node is lost, and while its shards have learners 20% of the writes are late, at up to 3.6 s.
Presumably a shard that has lost a member must wait for its slow one. The copies cost nothing in that test. After the learners had replaced the lost node, five minutes later, no write was late. Three seeds gave the same.
Batches of 0.8, 0.9 and 1.1 s made 1.4 to 14% late after the loss, and none before it.

**What did not show it.** We also had the simulation's jobs share their core, on equally busy nodes, and charged each copy's receiver 10 to 30 s in turns of 10 ms. Where the load kept the limit
without a fault, it kept it during the copies too. That model left out the sender, the disk, the tunnels and the kernel, and was not kept.

**Narrowed.** A learner that is whole now takes its seat if a remaining member is slow, which `TestALearnerTakesOverTheAttestingFromABusyMachine` shows. The test of this bug now has copies that take long, and 5% of its writes are late.
A node that is slow with sending large copies also gives up primaries, and a copy comes from the less busy member. On twelve small nodes with one off and two slow, 2% were late in the worst 10 s, from 4.4%, in one run each.

**What is left.** On 24 dense machines that were 60% busy, losing two filled all the others, and 25 to 53% of the writes were late. [The cause there is the lack of cores](../one-delay.md#what-stands-in-the-way), to which the copies add.
At [the full size](../production-runs.md#the-full-size), destroying two machines made at most 0.2% late under plain writes. Twelve and the leading sealer made 6% late beside a hot shard, and 87% while transactions had already made the registry late.
No test has the refusals.
