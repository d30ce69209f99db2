# A sealer's `join` that is finished after the upgrade makes a sealer that cannot start, and no root comes
State: fixed
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** Under v0.1.0 or 4e21f80, a `join` for one seat of three was committed and stopped before it had its folder, as it does by itself on the old sealer's machine.
After the upgrade the same `join` exited with 0. The new sealer ended every start with `the signing key is not one of the registry's`, and the other two waited for it.
To repeat the `join` does not mend it, since that finds the folder and asks nobody.

**Cause.** An earlier release saved new seats in a sealer's settings, and left the registry key there as it was. `openSeats` (`sealer/amend.go`) signs those seats with that key, which lacks the succession.
`seating.Exact` compares the word only with its own key, and so passes it. `welcomeSeated` (`sealer/admin/join.go`), which is [the cure for a full stop](unfinished-join-blocks-a-full-start.md), then gives the newcomer that key.

**Fix.** A starting sealer whose recorded seats are not its ledger's applies its stored log to a trial ledger, until that has those very seats, and signs them with that ledger's key (`recallKey`).
It takes no seats from the log, whose end may not be committed. It welcomes a successor only with a key that names that one's signing key (`seating.Signable`), so a sealer without the log sends it on to the next.

**Options.** To refuse alone would bring back the wait of each for the other. Applying the log up to its stored commit index is not enough, since that index is not synced.

**Tests.** `TestStartingSealersFindTheKeyOfSeatsThatAnEarlierReleaseRecorded`, a case of `TestAStartingSealerWelcomesOnlyTheHolderOfASeat`, and with the program of 4e21f80
`TestAnUnfinishedJoinIsFinishedAfterTheUpgrade`. The tester's script and its control pass from both releases.

**Cost.** Between a change of seats and the next snapshot, a start applies the log up to that change twice.
