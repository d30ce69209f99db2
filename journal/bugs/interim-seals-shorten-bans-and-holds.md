# Halved epochs shortened bans, and an archive's patience
State: fixed
Kind: broken promise
Found by: a model that tested [halved epochs](../halved-epochs.md), as a lead
Test: `TestInterimSealsUseUpNoneOfABan`, `TestInterimSealsMakeNoArchiveSeemDown`, `TestAnArchiveIsToldWhatIsLeftOfItsHold`, `TestInterimSealsLeaveACopyItsHalfOfTheHold`

**How it showed.** By reading, and then in those tests. While a backlog lasts, epochs come twice as fast, and whatever counts them as a time lasts half as long.

| What counts epochs | Its promise | Result |
|---|---|---|
| A ban | An hour, or ten minutes | **Was halved.** An interim seal now prolongs it |
| When an archive counts as down | Three of its reports, which come by the clock | **Was halved,** to less than two. The sealers now tell how many of those epochs were interim ones |
| What an archive takes to be left of its hold | A copy may take half of the hold | **Was halved,** so a copy was given up early, and left a gap. It is now told that count too |
| The proof window, the hold itself, leases, request ids, a batch's life, appeals, the wait for a dead node | Times | They already left interim seals out |
| A part's four epochs, a watch's three, the lag of a node's reads | Epochs | Each half is a whole chance, and the manual counts them so |
| How long a batch may ignore a revocation | At most a time | Shorter is safe |
| The planner's rests after a split, a restart or a slow disk | None | They are shorter, which can cost a copy or a move. They were left |

**Cost.** Two numbers for each archive in the list of archives, in format 5. Format 4 has no halved epochs.
