# A sealer that returns beside a dead one waits for keepers that were removed
State: fixed
Kind: hang
Found by: a model that tested the fix for retired keys on real processes

**How it showed.** One sealer of three was down while three nodes of six were drained and removed. Another died, and the first returned. No root came until the dead one was started.
With four machines, one exchange was enough. An old disk or a first folder hung in the same way. No release had this bug.

**Cause.** Before it heeded another, a sealer wanted answers from all other sealers, or from a quorum of the committee in its own old ledger. Until then it dropped the entries that name the present committee.
A sealer that reached only the leader stopped a bare majority for the same reason.

**Fix.** It [asks the keepers and other nodes for three seconds](../retired-keys.md#when-too-few-answer), and then does without those that are silent. Any one of them can show it a succession.

**Tests.** `TestASealerReturnsBesideADeadOneThoughItsKeepersAreGone`, `TestRootsGoOnWithASealerThatReachesOnlyTheLeader` and `TestOneNodeThatIsNoKeeperExposesARetiredSealer`.

**Cost.** Such a return waits for those three seconds. A sealer that hears nobody but a retired one [believes it after that time](emptied-sealer-believes-a-retired-one.md). No format changed, and speed was not measured.
