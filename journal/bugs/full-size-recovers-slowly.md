# At the full size, the limits do not return after a power cut everywhere while the load lasts
State: fixed
Kind: broken promise
Found by: both runs of the full size

**How it showed.** On about 250 machines, roots resumed in under 20 s, and nothing was lost. But the slowest write took 195 s,
15% of the acknowledgements were late after five minutes, and the hot shard did not recover.

**Cause.** Reads of cold epochs and learners' copies ran ahead of the nodes' checks and batches. Batches then grew too old to seal, which wasted their work, and the grants that
followed doubled the rate of seals. Nodes that caught up from a learner were sent whole shards. Lookups also starved the sealers' log.

**Fix.** A strained node [orders its work](../recovery-under-load.md). The tests are in `internal/testing/sim/strain_test.go`, with `TestCatchingUpFromANewCopyDoesNotCopyTheShard`
and `TestARationTurnsAwayOnlyACrowdOfColdReads`. Each covers one cause. The collapse itself was reproduced only by hand, with real processes.

Such a start still takes a minute or two, and [copies](copies-make-acknowledgements-late.md) for machines that stay off may keep some writes late afterwards.
