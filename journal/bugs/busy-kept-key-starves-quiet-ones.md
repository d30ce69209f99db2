# A busy key under a kept prefix starved the quiet keys of its shard
State: fixed
Kind: broken promise
Found by: a model that checked recorded histories. It was then shown in the simulation

**How it showed.** With 1,124 writes to one kept key in an epoch, a lone write to its neighbour waited for several epochs.

**Cause.** A key takes one write an epoch, but all its writes took places in the batch and the shard's queue, each for four epochs.

**Fix.** A shard refuses a fifth write to the same key as `overloaded`. Since [dated batches](../dated-batches.md), those that wait take no place in a batch.

**Test.** `TestH1ABusyKeptKeyStarvesNoQuietOne`.

**Cost.** None is left. Until dated batches, of over 512 conditional writes to one key the rest needed a retry to hear that they had failed.
