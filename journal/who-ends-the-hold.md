# Who ends the hold

The forecast that the first sections describe [has been deleted](#no-forecast).

The window stays open for an archive that is behind. If that hold ends early, its epochs may be lost for good. If it stays when a machine needs the room, puts are refused.
About ten bugs were in this one decision, and each fix had added a test to one of three places:

| Who | What it guessed | What went wrong |
|---|---|---|
| A node | Whether the sealers would release a shard that had left it, from the epoch in which it saw that and from the pins | [A restart forgot the epoch](bugs/later-pin-keeps-the-hold.md). It could not know [that two members were down](bugs/hold-ends-for-a-shard-that-stays.md) |
| A node | That replaced records are all that a hold costs | It missed [the list of steps in memory](bugs/long-hold-fills-memory.md), and [a file for each epoch](bugs/epoch-files-fill-a-disk.md) |
| Each sealer | The size of its tables, from the size of its ledger | [It was ten times too high](bugs/sealer-ends-a-small-hold.md) |
| An archive | The epoch from which its hold counts, from the volumes that it could open | [One low report ended the hold](bugs/returning-archive-ends-its-hold.md) |

## Who decides

| Option | Verdict |
|---|---|
| Go on mending each guess | A node lacks the members' health, so one of the bugs cannot be mended there |
| Have the notice list the shards that would be released, and let the node add them up | Notices are made by each node's home, and only the leader knows the members' health. The list would have to go through the log in every epoch |
| **Machines report bytes, and the leader decides** | Chosen. It asks the very function that later proposes the release, on its state without the hold. The decision is one entry in the log, and nodes read it in the window's start of their next notice |

A report has the bytes of disk and memory that the held epochs take, the distance to each limit, and the size of each shard that is kept only for its past. It is sent only during a hold.
[The comparison with the room](size-of-the-hold.md) is unchanged, but now exists once. The rule that a disk must have lost half of its greatest room was deleted, since a hold that has as much as is left has taken half.

A node that lies about its figures can end a hold, as it could before. Writes could be refused for a whole hold if its word were not taken.

## A shard that has left a node

The plan was to end the hold exactly when that releases the shard. But two members nearly always have the held epochs, so the former holder is not needed for them.

| Option | Copies of the held epochs afterwards | Verdict |
|---|--:|---|
| End the hold | 0, of every shard | It was the rule. It is now the last resort |
| Release every former holder once the usual window has passed | 2 | It needs no sizes, but each move during a hold would cost a copy that nobody needed to give up |
| The same, and wait for members to copy what is scarce | 2 | After two moves, a member would copy up to 1,800 cuts for each shard while the short node refuses puts. Not timed |
| **Release it early where the hold would otherwise end, if another node has those epochs** | 2, or 1 until the members have copied | Chosen. It is never worse than the old rule, in copies or in time |

A pin [no longer keeps a former holder](bugs/pin-makes-added-nodes-useless.md) once every member has copied it. With both changes, 8 of the 11 cases of
`TestTheHoldEndsOnlyIfTheSealersThenReleaseTheShard` went from lost epochs or refused puts to neither, or to no loss where nothing can be freed.

## Memory

A store keeps 72 bytes for each epoch in which a replica was written. With 1,024 such replicas in 128 MiB, that is about 2 MB a minute.

| Option | Verdict |
|---|---|
| Count them with the shards' own memory | That limit refuses puts, and by estimate such a node would have reached it in about three minutes |
| Keep the held steps' index on the disk | It is the only way to hold any length in any memory. The list is used in fifteen files of the store, under a lock that may not wait for a disk. Not built |
| **End the hold when they take half of the store's cache** | Chosen. That node then ends it after 262 epochs. By the same figures, one with 96 written replicas and 2 GiB can hold for 24 hours |

The run that had shown the bug was repeated once, on a busy machine: three nodes of 128 MiB, 1,024 shards, 1,500 writes a second, and the archive down.

| | The largest node's resident MiB | After a restart | The hold |
|---|--:|--:|---|
| Before, for 46 minutes | 113, rising to 177 | 298 | Stayed |
| After, for 55 minutes | 113 to 123 | 116 | Ended after about 262 epochs, and began again |

So this trades epochs for memory. The old program kept about half an hour of them before it passed the advised limit.

A start took five times the counted memory, since it copied each step's range and kept its whole list of findings for as long as the process ran.

## No forecast

With every figure right, the rule still lost epochs that cannot be replaced, in order to spare puts that can be sent again.

| Option | Verdict |
|---|---|
| End the hold only once puts are refused | It needs no forecast, but loses the same epochs a little later |
| Never end it early | A second archive that is down would stop puts, though the first has everything. Full sealers would stop the log, which `retain` needs |
| **Refuse puts, and end it only if running archives have its epochs, or if it would stop the log** | Chosen. Nodes no longer measure their past, which deletes about 500 lines |

A node now says only that it is nearly out of room. That word ends a hold only where nothing is lost, so it may come early and needs no precision. It also still releases a former holder.

The first plan had any sealer at its disk's reserve end the hold. But one full sealer of three stops nothing, and another file may have filled it. So the rest must be no majority, and the hold must take over 256 KiB and four times what is left.

Memory has no measure like a disk's free space, so the store still counts the held edits. Past half of its cache the node is short of memory. If its peers have room and go on taking puts, it stops following at a quarter more.

**Beside the earlier release.** A new node's word has no figures, so an old leader never ends a hold for it. A new leader takes any old node's figures for that word. An old node does not refuse puts for the hold's memory, and an old leader still ends a hold for an old node or a sealer.

**On real processes.** Three nodes of 260 MiB took 2 MiB a second while their only archive was down. They refused puts after about 40 s, and the archive came back without a gap.
That was so with new nodes under sealers of 17d23150, and with old nodes under new sealers. With 350 MiB and a second archive that ran, the hold stayed at two epochs for 110 s, no put was refused, and neither archive had a gap.

**Doubts.**

- Deletes are still taken, and each epoch with one adds its 72 bytes for each replica. Only the hold's time bounds that.
- A disk takes puts again only with 32 MiB more than it stopped at. A node that had less than that to spare before the hold stays short afterwards.
- A refusal in the binary protocol has only its reason, so programs find the archive's name in the status. `put`, `txn`, `import` and a plain `PUT` name it.
- While some nodes have room, shards move to them from those that the hold has filled. That spreads the hold, and costs copies.
