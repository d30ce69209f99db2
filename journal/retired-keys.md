# What a retired sealer's key can still vouch for

## The problem

A retired key may be in any hands, and a process that missed the retirement still knows it as a sealer's. One signature changed a process's seats, and one leader's word gave a sealer a log.
In the simulation that left a present sealer [with false seats for good](bugs/seats-outlive-the-log-that-had-them.md), and signing for a false log.

## The seats

They now take the signatures of most sealers. Each signs what its own log has, and shows that to the others until it has enough. A sealer's own log, and a process's own folder, still need only one.
Successions prove themselves, so a process shuts a retired sealer out as soon as it sees one, even before it knows the successor.

This was once rejected because the signatures would have to be gathered before the retiring sealer left. They need not: the new sealers sign. One case needed more. A leader of three welcomes a successor and dies,
and the third sealer has the handover without knowing it to be kept. It would refuse the only sealer that it can found with. So it signs too, if its log leads to those seats and the succession exists.

## The log

Only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| Believe that an entry is kept only from the keepers | A snapshot's state is not covered by its mark's hash. And a sealer that reaches no keeper would stop |
| Have most sealers confirm each snapshot and ballot | Of three, the retired one and its victim are a majority. Asking for both others lets one death stop the roots |
| Ask the keepers after each change of leader | It adds a round trip to every failover, and misses a leader that was itself retired |
| **Heed sealers only while others have lately shown no later succession** | It leaves the seconds for which an answer counts |

The sealers' check-ins already echo the time at which they were asked for, and now say how many successions each knows. They are enough while they must include a present sealer that consented to any retirement.
With a bare majority they are not, and a quorum of keepers stands in, with their newest roots. That is the quorum which roots need anyway.

## When too few answer

The first version waited for that quorum for good. The guess that roots need it anyway was wrong: they need the present committee, and only the leader must reach it.
A sealer that was away knows an earlier one, and [waited for nodes that had been removed](bugs/returning-sealer-waits-for-removed-keepers.md).

| Option | Why not |
|---|---|
| Take the present committee from the other sealer | A retired one would name keepers of its own |
| Require an answer from any one node that it knows | All of them may have been exchanged since a first folder was made |
| Give up waiting only while it hears a majority of the sealers | Roots stop if two of five are dead and a third reaches only the leader |
| **Ask for three seconds, and then do without those that are silent** | Someone who has a retired key, and cuts the sealer off from everyone else, still misleads it |

Such an inquiry asks the keepers, and after half a second up to 64 other nodes. One answer with the succession shuts the retired sealer out. The asking goes on after the three seconds, for as long as the quorum is missing.
An inquiry starts anew when no sealer was heard for five seconds, so time spent paused or cut off does not count.

A fault that stops the roots is worse than a lie that needs both a retired key and control of the network.

## A majority must vouch

Doing without the silent went too far among five sealers, where two can seal nothing anyway. So after an inquiry a sealer heeds another only if the two, with those that have lately answered, are a majority.

Direct answers alone would stop the roots when two of five are dead and a third reaches only the leader. So a sealer that lacks answers sends a question with its boot and its time, which each receiver passes to the others.
Whoever knows no more successions than the asker signs it, and the answer returns the same way. An emptied sealer needs only its folder's key for that, and now holds the inquiry too.

Among three the rule is always met, and [that case is open](bugs/emptied-sealer-believes-a-retired-one.md).
