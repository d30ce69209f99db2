# A contended key got two honest primaries banned, and the shard could then not leave the third
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried the rule for failovers
Test: `TestAppealsForABusyKeyMoveNoShard`, `TestAppealsOfPartsThatAPrimaryHasOfferedDoNotCountAgainstIt` and `TestABannedMemberRelievesAnUnreachablePrimary`

**How it showed.** With no fault, twelve loops of transactions on one key had the primary banned after 83 s, and its successor 83 s later. When clients then could not reach the third
member, it kept the shard, and an import sealed 1 record of 50. [The rule for failovers](../succession.md) brought this bug.

**Cause.** A key takes one transaction an epoch, so its writers ran out of patience, and each appeal counted against the primary. And a banned member was as unfit as an unreachable one.

**Fix.** The time in which an appeal's keys take transactions does not count. A second tester showed that this still banned the primaries of such a transaction's other shards.
So the appeal of a part that the primary had already offered does not count either. A banned member relieves a primary that is worse off, if no fit one can.

**Cost.** For 20 s after an appealed transaction, a backup compares each batch's parts with its keys, and while appeals count it remembers the ids of 40 s of parts. That was not timed. A primary that drops one writer of a busy key keeps its shard, and that writer goes on appealing.
