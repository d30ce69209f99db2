# The manual's steps for the override stopped the nodes that they needed
State: fixed
Kind: broken promise
Found by: an independent tester of sealers
Test: `TestTwoMachinesOfThreeGoOnWithoutTheThird`, `TestTwoSealersOfThreeReturnFromEmptyDisks`, `TestTheWordThatKeepersAreLostCoversOnlyThoseNamed`, `TestATenthOfTheNodesNeverReturnsFromAFullStop`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** With one machine of three lost, the manual said to stop `serve` and run each sealer with `--trust-disk`. `invite` then found no node, and the sealers had sealed without hearing any.

**Cause.** `serve` did not take the flag. The flag also meant three things at once, each with a timeout or a lowered quorum in place of a fact.

**Fix.** `serve` and `sealer` take two flags. `--lost NAMES` excuses exactly those nodes and sealers, and `--trust-disk` lets a sealer vote that has lost its log. All others are waited for without
a limit, and logged in the form that `--lost` takes. A sealer passes the names on to the leader, so the machine that is restarted need not be the one that leads.

**Tests.** `TestTwoMachinesOfThreeGoOnWithoutTheThird` takes all three of the manual's steps on real processes, and `TestTwoSealersOfThreeReturnFromEmptyDisks` does so for `--trust-disk`.
They replace the tester's script, which took the old steps. `TestColdStartNeedsEveryNodeThatIsNotLost` has the rule. With the manual's new step, the rerun served, sealed and invited a successor.

**Cost.** `--trust-disk` alone no longer starts a bare majority; the lost must be named.
