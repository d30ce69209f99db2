# A machine that was gone gets all its shards back with one seal
State: fixed
Kind: broken promise
Found by: a reviewer (a model), with a test of the rule alone
Test: `TestEveryHandBackIsRationed`, `TestOnlyTheMoveOfThePrimarysOwnReplicaForcesAHandBack`

**How it showed.** Of 33 shards, a node that had been slow got 9 with one seal, and none while it was behind. One that had been gone or had restarted got all 33, even while it was behind.

**Cause.** The ration applied only to a shard that the rule had taken from that very boot. And any learner made a hand-back pressing, which skipped the rule and could drop a cut from the seal. After a minute off, nearly all of a node's shards have a learner that stands by.

**Fix.** Every hand-back counts against one ration. A pressing one skips only the pause, the budget and the test of being behind. A learner makes one pressing only if the planner means it to replace the primary itself.

**Cost.** A returning node has all its shards after four seals in place of one. So has a node that takes them from an unfit primary in a small registry. Whether this ends the late writes after a return was not measured on many machines.
