# While a node's store is slow its WAL is never trimmed, and its next start reads it all into memory
State: open
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** With each commit taking over an epoch, the WAL of a node of 128 MiB grew without end. A start on 100 MiB of it took 228 MiB.

**Cause.** A checkpoint waits until no commit is queued, which then never happens. A start reads each segment whole, and keeps also the batches that the store has.

**What is left.** A segment is now read into a buffer of its own size, and the same start took 145 MiB. The rest has not been tried: a checkpoint should wait only for earlier commits, and the replay should stream.

**Test.** The tester's script, among the known issues. It shows the bug only at times.
