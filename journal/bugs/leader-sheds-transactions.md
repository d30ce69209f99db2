# Two-core sealers take under half of 10,000 transactions a second
State: open
Kind: broken promise
Found by: the full size, at `019b64c0`
Test: `TestKnownTheLeaderTakesTenThousandTransactionsAnEpoch`

**How it showed.** At 8,192 shards, 10,000 transactions of four keys a second collapsed within ten seconds, on nodes that were 78% idle. Beside 227,000 plain writes, they made 60% of those late.

**Cause.** Nothing bounded the parts that wait in the whole registry, and [each costs the leader's loop time at every seal](../one-commitment.md#the-collapse-at-the-full-size).

**What is done.** The leader has all shards refuse the same transactions, so that about 10,000 parts wait for each of its cores (T11). [It does so fairly](shedding-is-unfair.md).

**What is left.**

- At the full size, two cores sealed all of 4,000 such transactions a second, and about 3,600 of 10,000. The limit is a constant from profiles, and is not timed as the leader runs.
- The first two seals of a sudden load, and those of a new leader, get all of it. They can still be late, and plain writes with them.
