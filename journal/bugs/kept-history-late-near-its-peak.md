# Kept history had 4 and 8% late writes near its peak, after a change to transactions
State: not reproduced
Kind: broken promise
Found by: a developer (a model), with `scripts/kinds.sh history`

**What was seen.** [In two turns](../transactions-at-full-size.md#the-peaks-afterwards) at 20,000 a second, on two cores that were full, the later of two programs was late and the earlier was not.

That comparison was not repeated. Two things have changed since that could cause it: [a round no longer leaves a kept shard to the next, and dated batches go first](../offers-first.md).
At 17,089 a second on four threads, [five runs](../recovery-benchmark.md#with-an-overload) then had at most 0.9% late. On two threads, 15,625 a second had none late, and 19,531 had 39%.
