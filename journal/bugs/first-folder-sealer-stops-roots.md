# A sealer that returned from its first folder while no sealer led was never let in, and roots stopped
State: fixed
Kind: hang
Found by: an independent tester of restarts

**How it showed.** Two seats of three had been replaced. The third sealer lost its folder, and another restarted before it was back. No root was sealed again.

**Cause.** Only a leader [introduced the present sealers](first-folder-after-sealers-replaced.md). An election needed the returning sealer's answer, and that one refused both strangers.

**Fix** (`daemon/introduce.go`). A sealer that knows no leader visits the other sealers, with the seats that its folder records. Those need no log, which a
sealer may not show before it is admitted. The rules for believing an introduction, for admission and for the roll call are as they were.

**Test.** `TestASealerReturnsFromItsFirstFolderWhileNoneLeads`. On the real programs roots resume, and the sealer becomes ready.

**Cost.** While there is no leader and a seat has changed, each sealer visits each other every three epochs. A retired sealer whose folder was not deleted, and is started
again, does so too. If it reaches a sealer's first folder before the present ones do, and all that it names have gone, stop it and send the first folder again.
