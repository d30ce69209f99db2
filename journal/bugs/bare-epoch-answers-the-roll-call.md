# Sealers that came back quickly from old disks showed a second root for the last epoch
State: fixed
Kind: wrong answer
Found by: the simulation, in 2 of 1,500 seeds of `TestRandomTwinsGiveNoEpochTwoRoots`
Test: `TestRandomTwinsGiveNoEpochTwoRoots`, `TestASealThatWasNeverCommittedIsNotSigned`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** A leader proposed a seal that no other got, and the others gave that epoch another root. All then went back to before that, so quickly that a node with the root kept its home.
The election committed the first seal, the roll call ended, and the nodes were shown a second root.

**Cause.** A node sends its root only until a home has answered. After that it names only the epoch, and the roll call took an epoch that the log has for the log's own root.
[That is not so for the last](one-epoch-signed-twice-k1.md).

**Fix** (`settled` in `sealer/rollcall.go`). A home passes on the number of its last epoch as an answer only if it has shown that root, or a node has shown it the same. A node that
gets no notice moves to another home, and sends its root there.

**Test.** `TestANodeThatOnlyNamesItsEpochDoesNotAnswerForANewSeal`. Three older tests had nodes that hid every root, and so could now answer no roll call. Their nodes hide only those that the leader lacks.

**Cost.** A roll call can wait until a node has changed its home, which takes an epoch and up to 4 s more.
