# At the full size, transactions beside a hot shard make the leading sealer and all writes late
State: open
Kind: broken promise
Found by: the full size, at `019b64c0`
Test: `TestT11ALeaderOfTwoCoresTakesTenThousandTransactionsAnEpoch`, `TestKnownASuddenLoadCostsTheLeaderNoMoreThanItsLimit`

**How it showed.** At 8,192 shards, 10,000 transactions of four keys a second collapsed within ten seconds, on nodes that were 78% idle. Beside 227,000 plain writes, they made 60% of those late.
Once the leader shed what it had no time for, two cores sealed about 3,600.

**Cause.** Nothing bounded the parts that wait in the whole registry, and [each cost the leader's loop time at every seal](../one-commitment.md#the-collapse-at-the-full-size). The loop also did all the subtractions, and left out offers that were far cheaper to check than to drop.

**What is done.** [The choice runs in a job](../choice-in-a-job.md), and the leader takes 65,536 waiting parts for each core. Beyond that it has all shards refuse the same transactions (T11), and [does so fairly](shedding-is-unfair.md).

**What is left.**

- [At the full size](../production-runs.md#what-stands-in-the-way), 10,000 a second alone are all sealed, 5% of them late. **But beside plain writes and a hot shard, 1,500 to 3,400 a second made 13 to 68% of the plain writes late.** No test shows that.
  Late nodes make the leader late, and that makes more nodes late. The leader's limit now shrinks while its seals are late, which `TestT11ALateLeaderShedsWhatATimelyOneTakes` covers, but that is not enough.
- The first two seals of a sudden load, and those of a new leader, get all of it. They can still be late, and plain writes with them.
- While the leader sheds, [its share swings](../shedding.md#under-real-overload), and about three quarters of what its limit allows is sealed.
