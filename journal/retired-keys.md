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

The sections up to [the present design](#two-rules-and-no-timer) are about format 5. Only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| Believe that an entry is kept only from the keepers | A snapshot's state is not covered by its mark's hash. And a sealer that reaches no keeper would stop |
| Have most sealers confirm each snapshot and ballot | Of three, the retired one and its victim are a majority. Asking for both others lets one death stop the roots |
| Ask the keepers after each change of leader | It adds a round trip to every failover, and misses a leader that was itself retired |
| Heed sealers only while others have lately shown no later succession | It leaves the seconds for which an answer counts |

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
| Ask for three seconds, and then do without those that are silent | Someone who has a retired key, and cuts the sealer off from everyone else, still misleads it |

Such an inquiry asks the keepers, and after half a second up to 64 other nodes. One answer with the succession shuts the retired sealer out. The asking goes on after the three seconds, for as long as the quorum is missing.
An inquiry starts anew when no sealer was heard for five seconds, so time spent paused or cut off does not count.

A fault that stops the roots is worse than a lie that needs both a retired key and control of the network.

## A majority must vouch

Doing without the silent went too far among five sealers, where two can seal nothing anyway. So after an inquiry a sealer heeds another only if the two, with those that have lately answered, are a majority.

Direct answers alone would stop the roots when two of five are dead and a third reaches only the leader. So a sealer that lacks answers sends a question with its boot and its time, which each receiver passes to the others.
Whoever knows no more successions than the asker signs it, and the answer returns the same way. An emptied sealer needs only its folder's key for that, and now holds the inquiry too.

Among three the rule was always met, and [the retired sealer was believed](bugs/emptied-sealer-believes-a-retired-one.md).

## Two rules, and no timer

Each timer above stood in for a fact that the sealer could not know: whether it had missed a retirement. Format 6 makes that impossible to miss, in `internal/sealer/assurance`. The inquiry, its 64 nodes, the life of answers and the signed relay are gone.

1. A sealer that starts heeds another only once both others of three, three of the other four, or a founding quorum of keepers have vouched for that one. Its folder names the keepers, so it can ask without a log.
2. A replacement first goes into the log as a *retirement*. Each staying sealer stops heeding the old one when it applies that, and then promises so in the log. The succession is signed only after all have, or are named as off.

So a sealer has either promised, or started since. A sealer that runs asks nothing, where it used to ask the keepers every 200 ms while it lacked answers.

The first draft had three holes, each found by asking what a sealer knows if it restarts just after its promise.

| Hole | What closes it |
|---|---|
| The keepers vouch by their newest root, which has the succession only an epoch later, or never if roots stop | Before it promises, a sealer has a keeping quorum store who is leaving. Such a keeper vouches for every seat but that one |
| Another sealer vouches before it has applied the retirement | A sealer promises only after the others that are awaited have said that they know |
| Two emptied sealers vouch for each other, and for the retired one | A sealer vouches only for those that it heeds itself |

| Choice | Rejected | Why |
|---|---|---|
| Epochs are sealed while promises are awaited | Count each consent as the promise, and need them all | The handover stops the roots, so one death among five would have stopped them |
| The old sealer is shut out from the promise on | Heed it until the succession | Its key could then give entries in between, and a snapshot |
| A warning bars one seat | It bars the keeper's whole answer | No full stop could end while a replacement was under way |
| A warning bars that keeper's word | It makes the asker shut the seat out | One lying keeper could then split the sealers |
| `join --without NAME` | Reuse `join --lost` | That also gives up what only the old sealer has |

In the simulation, handing over the leader's own seat takes an election, and 0.2 s in all. A start waits for one more round trip. Nothing changes on the path of a write.
