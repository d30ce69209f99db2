# Members whose stores were behind could make an archive give up a shard
State: fixed
Kind: lost data
Found by: a tester (a model), by reading
Test: `TestAMemberDoesNotDenyACutThatItsStoreHasYetToReach`

**How it showed.** A member answered an archive that it did not hold a cut which its store had yet to reach. An archive goes on without a shard once every holder has said that for three epochs. The test shows the answer, and the loss was not reproduced.

**Cause.** The store gives one error for a version that it has passed and for one that it has not reached.

**Fix.** A follower of the shard calls such a cut too new, and so does a former holder until it has recovered.

**Cost.** A cut that never comes is given up after half the hold, as one from silent holders is.
