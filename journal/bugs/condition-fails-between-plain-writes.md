# A transaction failed its condition on a value that no root ever had
State: fixed
Kind: wrong answer
Found by: a model that tested the real system against its promises

**How it showed.** One publisher put a key and deleted it, while another committed on condition that it was absent. With one node paused for half a second, the transaction got `condition_failed`
as of an epoch in which the key was proven absent, as it was in every other.

**Cause.** Parts are tested after the plain writes of their own batch, which is meant to be the epoch's last. If it misses its seal, more batches follow, and the next cut has them all. The failures of the earlier batch still counted.

**Fix.** A cut forgets a part's failure once a later batch of it writes a key that the part tests (`undoFailures` in `node/replica/cut.go`), whatever the kind of condition. The part is then tried again.
Backups attest the same table of ids, so a dishonest primary cannot keep such a failure in a batch of the new kind.

Two other ways were weighed. Holding the later plain write back needs no format, but anyone may check any key, and so could delay another's writes.
Counting only the last batch's failures would delay every failure behind a missed seal, though most are still true.

**Test.** `TestT3NoConditionFailsOnAValueThatNoRootHas`. The simulation's model now applies the rule to every seed.

**Cost.** Such a part is answered an epoch later. A replay must reach the ids that were sealed, so a batch says in its kind that it follows this rule. That is format 5, and a registry has the old behaviour until it is finalized. Speed was not measured.

**Since then.** [Format 4 no longer runs](../one-format.md), so the fix holds in every registry.
