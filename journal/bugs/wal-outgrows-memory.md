# While a node's store is slow its WAL is never trimmed, and its next start reads it all into memory
State: fixed
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** With each commit taking over an epoch, the WAL of a node of 128 MiB grew without end. A start on 100 MiB of it took 228 MiB.

**Cause.** A checkpoint waited until no commit was queued, which then never happened. A start read each segment whole, and kept also the batches that the store had.

**Fix.** A checkpoint begins whatever is queued, and the old segments go once the store has every cut that was retired before it. A start reads a frame at a time, and drops the batches that the store has.
The script's node then had 9 MiB of WAL, and its start took 64 MiB.

The same mistake was in the limit on batches: those that waited for the store counted only their encoding. With records of 9 bytes and a stalled store, a node took 157 MiB and its start 190. They now count as decoded, and the figures are 112 and 116.

**Cost.** A store that lags slows its publishers sooner, the more so the smaller the writes.

**Test.** `TestAStoreThatIsNeverIdleHoldsNoSegmentBack`, `TestAReplayHoldsOnlyWhatIsKept`, `TestAReplayKeepsNoBatchThatTheStoreHas` and `TestASealedBatchCountsForItsMemory`.
`TestASealedBatchStaysInTheWALUntilTheStoreHasIt` fails if the trim does not wait. The tester's script and its control pass.
