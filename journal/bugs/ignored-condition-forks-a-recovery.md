# Two recoveries both succeed on a server that passes over If-None-Match
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestWritersSettleOnOneObjectWithoutConditionalPuts`, `TestOneOfTwoRecoveriesSucceedsWithoutConditionalPuts`

**How it showed.** Two runs of `init --from` overlapped on such a server, and both handed the registry over. With a copy of the key for each, both began root log 1 with different sealers.

**Cause.** Only the conditional put kept them apart. Reading the object back shows nothing if a later put replaces it.

**Fix.** Writers [agree on the object](../recovery-plan.md#one-winner) with plain puts and listings, so the condition no longer matters.
