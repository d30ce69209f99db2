# Copies after the loss of many machines make other writes late
State: fixed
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

**What was left.** To show that this is enough. On one machine under 1% were late, before and after, so that says nothing of the full size.

`TestCopiesMakeNoWriteLate` now has it in the simulation, and fails if batches wait for upkeep. Upkeep also [gives way to batches that are behind](../power-cut.md#the-order). The case on six nodes had no late write in two runs.

**It is enough.** In [the last run of the full size](../where-the-time-goes.md#the-full-size-again), 12 machines were off and their 1,152 shards got learners. In the three stretches of 10 s after the last shard had its quorum back,
0.6, 0.4 and 0.3% of the acknowledgements were late, against 0.15 to 0.4% without a fault. Reads were later than usual meanwhile, at 5 to 9% against 2 to 5%.
