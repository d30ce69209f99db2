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

Another sealer's word that keepers are lost cannot count here, or the retired one would name all that its victim cannot reach.
[A sealer with no log](bugs/emptied-sealer-believes-a-retired-one.md) is not covered.
