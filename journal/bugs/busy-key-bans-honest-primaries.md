# A contended key got two honest primaries banned, and the shard could then not leave the third
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried the rule for failovers
Test: `TestAppealsForABusyKeyMoveNoShard`, `TestAppealsOfPartsThatAPrimaryHasOfferedDoNotCountAgainstIt` and `TestABannedMemberRelievesAnUnreachablePrimary`

**How it showed.** With no fault, twelve loops of transactions on one key had the primary banned after 83 s, and its successor 83 s later. When clients then could not reach the third
member, it kept the shard, and an import sealed 1 record of 50. [The rule for failovers](../succession.md) brought this bug.

**Cause.** A key takes one transaction an epoch, so its writers ran out of patience, and each appeal counted against the primary. And a banned member was as unfit as an unreachable one.

**Fix.** The appeal of a part that the primary had already put in a batch [does not count](../succession.md#which-appeals-count).
A first fix excused the time in which its keys took transactions. That still banned the primaries of the transaction's other shards, and let a censor drop one writer of a busy key. A banned member relieves a primary that is worse off, if no fit one can.

**Cost.** For about five minutes after an appeal, a backup remembers the ids of 40 s of that shard's parts. That was not timed.
