# A store whose sectors read now and then was never set aside
State: fixed
Kind: hang
Found by: an independent tester of churn and failed reads

**How it showed.** In the simulation some tables failed nine reads in ten. After 19 minutes the node had found damage 102 times, two pins still lacked its copies, and it told of 2 s of failures, so no alert fired.

**Cause.** One probe that succeeded ended the wait of 4 minutes. A fold or a repair takes many reads, and kept failing.

**Fix.** The wait ends only after a minute in which no file has failed. It gives up only the files that fail at its end.

**Test.** `TestSectorsThatReadNowAndThenAreSetAside` and `TestNodesOutliveSectorsThatStayBad` in the simulation.
