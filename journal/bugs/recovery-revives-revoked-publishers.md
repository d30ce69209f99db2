# A recovery from a bucket that lacks its newest charter silently revives revoked publishers
State: fixed
Kind: security
Found by: a reviewer (a model), on real processes
Test: `TestARecoveryShowsItsPlanBeforeItSigns`, `TestTheLossOfTheNewestCharterUndoesNoRevocation`

**How it showed.** A charter could be 90 epochs older than the base without a word, and with `--epoch` any age gave only a warning. The revocations' epoch was printed after the hand-over had been stored.

**Cause.** Nothing but its date shows that a charter is the last one.

**Fix.** The plan always names that epoch, and says that whoever was revoked later gets their rights back. An archive stores its charter every 30 epochs, so the plan warns of one that is more than 10 s overdue, or that cannot be read. A script then stops unless it names the base.
An archive keeps an earlier charter only if its text is the same, so the loss of the newest one gives no fewer revocations.

A bucket that has lost all objects after some moment [still undoes later revocations](older-bucket-undoes-revocations.md), which is a bug of its own.
