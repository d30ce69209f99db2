# An import refused its remaining lines when the sealers stopped for 25 s
State: fixed
Kind: broken promise
Found by: a tester (a model), before any release had it
Test: `TestAnImportOutlastsAShortStopOfTheSealers`

**How it showed.** During an import of 600,000 lines into four real nodes, one node was paused and the only sealer was killed for 25 s. 94,278 lines were refused as `no_root`, and truly not applied.
3a833e14 sealed every line through the same faults.

**Cause.** A client now sends nothing without a fresh statement, and refuses what has waited for one patience. The importer sends a line again only for reasons that pass by themselves, and the new reason was not among those.

**Fix.** `Write.Again` says that `no_root` passes. So an import or a restore goes on until nothing has been sealed for a minute.
