# A name that was left after `--lost` ended the wait beside another, emptied node
State: fixed
Kind: wrong answer
Found by: a tester (a model), by reading the code, and then in the simulation

**How it showed.** A sealer still ran with `--lost node-3`, though that node had long been back. After a full stop in which node 1 was emptied, the sealers went on at once. With old disks they would have signed epochs again, without asking.
The manual said that a name counts for nothing while its node answers.

**Cause.** The name of any keeper counted as the operator's word that the sealers' disks are the newest. The simulation's operator always named the first node, whichever was emptied, and so relied on that.

**Fix.** Only the name of a keeper that is emptied or silent counts.

**Tests.** `TestANameThatWasLeftInAUnitFileIsNoWordOnAnotherNode` got roots without the fix.
