# A dropped keeper that returned stayed out for five minutes, and two machines of five then stopped the roots
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestADroppedKeeperThatReturnsIsTakenBack`, `TestADroppedKeeperThatReportsButMarksNothingStaysOut`

**How it showed.** Two machines of five were down for 12 s, and the keepers shrank to four. Both returned, and `ready` passed on all five. A minute later two others died, and sealing waited for one of those.

**Cause.** A node is no candidate while it owes an answer to a mark, and one that was dropped was never asked again. So the debt stood until it was forgotten, after five minutes.

**Fix.** The leader sends its marks also to each node that is up and owes such an answer (`Replica.Try`). One answer makes it a candidate. Its marks keep nothing until the log names it.

To forgive the debt at a new boot would miss a node that was only cut off. To go by its reports would take back, again and again, a node that reports but cannot mark. A survey would not show that its disk takes writes.

**Cost.** Such a node gets the marks of each epoch, a few seconds before it would as a keeper. No format changed.

**A test that was wrong.** `TestRootsKeepTimeWhileTheKeepersChurn` stops its last node 4 s after a restart of the sealers, and healed all faults as soon as roots resumed. That took 6.2 s, and now takes 3.7 s,
so the node stopped after the healing and stayed down. The test now lets its churn end first, and requires that roots keep time until then. Its faults, seed and limits are the same.
