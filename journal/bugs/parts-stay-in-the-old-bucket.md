# After `set-bucket`, a backup that lacked objects counted as whole
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** A bucket filled up during a bulk load, and the archive was given another. It then reported no trouble, and a recovery failed on a part that did not exist.

**Cause.** Parts leave the outbox before their segment does. After the change, the segment went to the new bucket, and nothing asked whether that had its parts.

**Fix.** A segment goes to a bucket only if that has all its parts. Otherwise it counts as lost, and its epochs are made again from the index. A part that vanishes between two listings has the same effect.

**Test.** `TestANewBucketGetsThePartsThatWentToTheOld`, and the seeded test.

**Cost.** None that was measured. The check is one lookup for each part.
