# A replica was never repaired while the sealers' answers took longer than an epoch
State: fixed
Kind: hang
Found by: reading the code

**How it showed.** In the simulation. A node had attested a batch, and came back after more than a window. With answers two epochs late it went on asking, and never began its repair.

**Cause.** `askMissed` (`node/missed.go`) asks for the cut at the window's start. When the answer came it looked for one for the start as it was by then, and found none. Since every request had been answered, it did not count toward giving up.

**Fix.** Each shard takes the answer for the epoch that was asked for it.

**Test.** `TestARepairDoesNotWaitForEverForAnswersThatComeLate`.
