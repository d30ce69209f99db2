# Removing drained nodes stops sealing for good
State: fixed
Kind: hang
Found by: a model that tested the operator's tools

**How it showed.** Three nodes of six were drained, and then removed in a loop or switched off. No root came afterwards.

**Cause.** An empty node stayed a keeper, and `remove` never looked at the committee.

**Fix.** A drained node leaves the committee, and `drain` waits for that. Any other keeper is removed only if enough others answer, and one at a time. See [the design](../departures.md#keepers).

**Cost.** Removing a node that is still a keeper waits 2 s. Beside a dead node, a drain may wait until that is started or removed. The ledger's rule against two removals at once needs format 5, and until then [the leader applies it](removals-at-once-stop-roots.md).

**Test.** `TestOperatingStepsThatAreAllowedAreSafe`, `TestADrainedNodeIsAKeeperOnlyWhileItIsNeeded`, `TestKeepersAreRemovedOneAtATime` and `TestAKeeperIsNotRemovedBesideOneThatHasJustDied`.
