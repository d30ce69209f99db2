# An archive that died while it sent a backlog left a hole, which a recovery took for damage
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** It was shown only in a test. With one put refused, later segments reached the bucket. A recovery from it fails, and asks for `--epoch`.

**Cause.** Four segments were sent at a time.

**Fix.** Segments go one by one, in order. Parts, which are the bulk of a large epoch, still go four at a time.

**Test.** `TestASegmentThatFailsLeavesNoHoleInTheBucket`.

**Cost.** A backlog of small epochs is sent over one connection, in objects of 4 MiB.
