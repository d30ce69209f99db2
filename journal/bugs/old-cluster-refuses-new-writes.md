# A client that knew the hand-over still wrote to the old cluster
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** With one old node among the seeds, about a quarter of the puts were refused as `bad_input` after 17 s.

**Cause.** The first shard map came from any seed, and only `Layout` compared its version with the root log.

**Fix.** Both clients refuse a map of an ended log where they fetch it. One that they had before the hand-over counts as none, so the next write waits for a new one.
