# On a slow machine, some of 300 writes under a kept prefix ended `refused` with no fault
State: fixed
Kind: broken promise
Found by: the set-up of `js/test/history.test.js`, in CI
Test: `TestAKeptWriteThatQueuedBehindDecidedOnesIsSentAgain`, and "a write under a kept prefix that queued behind decided ones is sent again" in `js/test/patience.test.js`

**How it showed.** A whole cluster shared one core with 24 busy loops. In one call of eleven, 37 of 301 writes ended `refused: overloaded`.

**Cause.** The slow primary put only 38 of them in each batch, so they queued there for 6 to 19 s. Those whose batch had missed its epoch were given up four epochs later.
Both clients counted that wait against a write's 10 s of patience, so its first refusal could be its last.

**Fix.** The time that such a write waits behind others of its client, which its shard decides, uses none of its patience. That already held for a wait inside the client.

**Cost.** While a shard goes on deciding a client's other kept writes, one that it keeps turning away is tried until its id is too old, which takes two minutes. A shard that decides nothing, or refuses at once, is given up as before.
