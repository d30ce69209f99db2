# A misplaced block at the head of a file keeps a process from starting
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** A node never started once a store file began with a block of its WAL or of a root log. A sealer never started once its log
had been appended to itself or began with such a block, or once its old roots or newest table began with the first block of a store file.

**Cause.** Such a block starts with an intact frame. Whatever had a good checksum and was not what the reader expected counted as a later format.

**Fix.** `frame.Next` tells of a later format only for another version number. A label, an empty frame, and a frame of this version that does not
decode are broken. So is a record of the sealer's log that does not follow from those before it. A store refuses only a first frame that starts or ends as its label does.

**Not changed here.** The WAL, whose version byte and misplaced blocks have [a fix of their own](misplaced-block-in-the-wal.md).

**Cost.** None.

**Test.** `TestOnlyAnotherVersionIsNotDamage`, `TestAMisplacedFrameIsNoLabel` and `TestLoad`.
