# Sealers on old disks signed an epoch a second time, which only a new node had shown
State: fixed
Kind: wrong answer
Found by: an independent tester of sealers, reading the code
Test: `TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot`, `TestRandomOldDisksGiveNoEpochTwoRoots`, `TestSealersAndKeepersGoBackAtRandom`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** Three nodes crashed, and a fourth started for the first time and showed epoch 4. Then all stopped, and the sealers started with the three, from copies made at the crash.
Epoch 4 got a second signed root. It is the same for a founding node that starts late. The manual excused this, and [the first fix](one-epoch-signed-twice-k1.md) called it impossible to cover.

**Cause.** A roll call rests on one rule: the first node to keep a root beyond a log is on that log's roll. No log waits for a node that it has not registered, yet such a node got roots at once.
It could also ask a sealer for a root by number before it was registered, for a reader. And its word that it had kept a root let [absent nodes](two-sealers-of-five-restart-and-roots-stop.md) have theirs.

**Fix.** To every earlier log a newcomer is an absent node, so its first registration records it as one that is back (`Ledger.enrol`). It gets a root only once another has kept one that was sealed since.
`State.MayShow` gives a node that is not registered only what another has kept. Founders that register before the first seal need neither, since every log of epoch 0 waits for them.

Mirrors and learners are nodes like any other here: they get roots only in notices and answers, and both pass `MayShow`.

**Tests.** `TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot`, `TestANewcomerIsNotTheFirstToKeepARoot`, `TestANodeThatJoinsBeforeTheFirstSealIsANewcomer` and `TestRandomNewcomersGiveNoEpochTwoRoots`.
On the real programs the newcomer now shows nothing, the leader names the older nodes, and a root comes when one of them starts.

**Cost.** A new node gets no root while every node on the roll is down, unless they are named with `--lost`. Its first notice waits for another node's fsync and report.
