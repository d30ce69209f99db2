# A dishonest primary that could feign an excuse could let through only the transactions that are appealed
State: fixed
Kind: broken promise
Found by: reading the fix of [the simpler censor](primary-offers-only-appeals.md)

**How it showed.** In the simulation, a primary dropped a publisher's transactions until they were appealed. It and a second dishonest node listed a transaction of that publisher which did not exist, and the second said that it had no room.
After five minutes the primary still led. No answer was wrong. Three more primaries kept their shards as long, with no accomplice:

- One put a publisher's part last each time, on a key that others wrote in every epoch.
- One sealed a real load elsewhere, said that it was full, and took a trickle of the publisher's transactions.
- One had a plain write to the key in every epoch. Those rightly go first, so not even the appeals landed, and an appeal that did not land counted for nothing.

**Cause.** An excused appeal never counted. Each excuse stands for something that happens to honest primaries, so a dishonest one can bring it about or feign it.

**Fix.** [An excuse only buys time](../succession.md#an-excuse-only-buys-time). After three minutes of appeals of any kind the shard goes to another member, in its turn.

**What that costs.** Honest primaries lose shards too, under a backlog or a contest that lasts as long. A censor still waits its turn among those, and stays while both other members are strained or banned.

Test: `TestAPrimaryWhoseAccompliceFeignsABacklogLosesTheShard`, `TestAPrimaryThatPutsOneWriterOfAKeyLastLosesTheShard`, `TestAPrimaryThatFeignsToBeFullLosesTheShard`, `TestAPrimaryThatSpendsPlainWritesOnAnAppealedKeyLosesTheShard` and `TestACensorWithAnExcuseStaysAwayAndIsNotForgotten`.
