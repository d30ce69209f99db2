# A busy key under a kept prefix starved the quiet keys of its shard
State: fixed
Kind: broken promise
Found by: a model that checked recorded histories. It was then shown in the simulation

**How it showed.** With 1,124 writes to one kept key in an epoch, a lone write to its neighbour waited for several epochs.

**Cause.** A key takes one write an epoch, but all its writes took places in the batch and the shard's queue, each for four epochs.

**Fix.** Once half a batch of writes is unanswered, a shard refuses a fifth to the same key as `overloaded`.

**Test.** `TestH1ABusyKeptKeyStarvesNoQuietOne`.

**Cost.** Of over 512 conditional writes to one key at once, the rest need a retry to hear that they have failed. No format changed. Speed was not measured.
