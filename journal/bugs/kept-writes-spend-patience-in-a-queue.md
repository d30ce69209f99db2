# On a slow machine, some of 300 writes under a kept prefix ended `refused` with no fault
State: fixed
Kind: broken promise
Found by: the set-up of `js/test/history.test.js`, in CI
Test: `TestH7ASlowShardSealsManyKeptWritesThatComeAtOnce`, `TestH7AShardThatIsTooSlowForOneEpochSealsBothKinds`

**How it showed.** A whole cluster shared one core with 24 busy loops. In one call of eleven, 37 of 301 writes ended `refused: overloaded`.

**Cause.** The slow primary put only 38 of them in each batch, so they queued there for 6 to 19 s. Those whose batch had missed its epoch were given up four epochs later.
Both clients counted that wait against a write's 10 s of patience, so its first refusal could be its last.

**Fix.** At first both clients left that wait out of a write's patience. That had a cost: while a shard went on deciding a client's other kept writes, one that it kept turning away was tried for up to two minutes.
Such writes now go in [dated batches](../dated-batches.md), which have no room of their own to wait for, and the clients' rule is gone.
