# A short stall of the sealers made them shed transactions
State: fixed
Kind: broken promise
Found by: a tester (a model) of the change that has a late leader shed transactions, which no release had
Test: `TestT11TheRoomFollowsHowLateTheSealsAre`, `TestT11ALateLeaderShedsWhatATimelyOneTakes`

**How it showed.** Three nodes sealed 14,000 keys of transactions a second, and the sealers were paused for 0.45 s four times in 12 s. A third of the transactions were refused, and half were late. Before that change none was refused, and 0.2% were late. These were single runs.

**Cause.** Each late seal cut the leader's limit to 0.7 of what waited, whatever had made it late. A new leader's first seal is late too. [Shedding costs more than its share](../shedding.md#under-real-overload), and takes many seals to end.

**Fix.** A late seal counts only if either of the two before was late too. The same run then refused none, and 0.2% were late.

**Cost.** A leader that transactions make late sheds one or two seals later. That was not run at the full size. One that is often late for another reason still sheds, down to 10,240 parts.
