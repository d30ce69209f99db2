# How an archive learns what expired while it was down

[A purged value came back](bugs/expired-epochs-come-back.md) with an archive that had missed a short retention. No option was timed.

| Option | Outcome |
|---|---|
| Take the highest `Expired` that any archive has reported | It needs no format. But one faulty archive could have all the others delete everything, and it misses a purge during which all were down |
| Keep one floor in the ledger | An epoch expires by the roots' times as well as by count, and the ledger has no past times. A floor by count would shorten the retention after interim seals |
| Keep the retentions that were raised, and let each archive work out the floor | **Chosen.** Another archive's report only stops referrals and reads, and only as far as some retention allows by count |

An archive that hears of no new epoch asks the other archives and eight nodes for the sealers' last list. That list is not signed, so it only stops reads, and only until a sealer has news.

An archive that reaches nobody cannot tell a purge behind a partition from the loss of all other machines. Refusing would end reads of the past just when it has the last copy,
so it serves what had not expired when it last heard. Nodes that have heard of the purge refer nobody to it.

## The lease

The last two paragraphs describe format 5. Its choice left the purged value public, and one unsigned word could stop reads. Format 6 replaced both with a lease on the signed statement.

| Option | Verdict |
|---|---|
| A lease from the sealers alone | Built and undone earlier. Dead sealers stopped all reads of the past |
| A lease from the date of the newest root | It rests on the archive's clock, and ends when roots stop |
| A lease from any one sealer that shows a new epoch | A sealer that is catching up shows new epochs that are old |
| **10 s from the start of a round in which most sealers, or else most keepers, give their statements** | Chosen. It needs timers and no clocks. `retain` waits until its statement is in every such round, and then for 10 s |
| Have `retain` always wait the 10 s | An archive that has the statement on its disk needs no lease to run out. So `retain` asks the archives first, and usually returns with the next root |

**Which keepers?** The design took it that both sides know. But keepers change, and an archive that is cut off with former keepers would be served by them for ever.
We guessed that naming the keepers in the statement would not help, since those former keepers need not have that statement. So at first the ledger had each archive's own list, and `retain` waited for those.
An archive proposed a new list in its report, and needed a majority of both lists until it had seen that committed. [That has been replaced](#restored-archives).

**A lying keeper.** With majorities on both sides, the one keeper that they share can give the old statement. So `retain` waits for so many that every majority shares two.

| Keepers | An archive needs | `retain` needs, while an archive is down |
|--:|--:|--:|
| 3 | 2 | 3 |
| 4 | 3 | 3 |
| 5 | 3 | 4 |
| 24 | 13 | 13 |

With three keepers, one of the two sides must need all. That is `retain`, since it is rare and reports its failure. No unsigned word is believed, so a liar cannot stop reads either.

**What a statement lets expire** is worked out at each read, from its retentions and the roots' dates. So an archive that has a statement goes by it at once, and not only after its next round of upkeep.

## Restored archives

An archive whose disk was restored from before a change of keepers [was served by the former ones](bugs/former-keepers-give-a-lease.md). That file has three options that fail, each alone. No option was timed.

The annex now names the lessors, and a round counts only by the list in the newest statement that the archive has at its end. The ledger keeps each list as a **term**.
After a term has ended, the leader asks its lessors for their statements after each seal, and logs those that have a later one. Such a lessor leads any archive onward.
Take a round that gives a lease under some list, with a statement from before a purge. Most of that list have answered with nothing newer. But before `retain` returned, most of that list had the purge or a later list. So there is no such round.

The archive's own lists, their file and their hand-over are gone. It reports only the epoch of the statement on its disk.

| Question | Options | Choice |
|---|---|---|
| May `retain` return once every archive has the statement? | It did. But a backup from before takes that back, even with no change of keepers | It waits for most of each term first, and asks the archives only then |
| When is a term forgotten? | At a majority, one liar and the cut-off rest can give a lease. At the strict quorum, one dead keeper of three blocks every `retain` until it is removed | At a majority once every archive has stored a later statement, and else at the strict quorum. So an archive that was only down is still safe from a liar |
| Do removed lessors count? | If not, `retain` needs machines that are gone. If so, `remove --force` of a cut-off site would let `retain` succeed while that site's archive serves | They count against backups. While a silent archive may hold the term, most of it must really have been told |
| Where do addresses come from? | A keeper's unsigned word would let a liar misdirect the archive. A hash in the annex, with the list beside it, would keep them private, and needs a third thing to be stored and fetched | In the annex, with only the address and the key's fingerprint |
| Is a list just its members? | A list that comes back would have the same annex, and a node stores a statement before showing it only if the annex is new | It has its first epoch too |

**What remains** are the two limits in [the manual](../docs/threat-model.md#restored-archives). Take three keepers, of which one is silent. `retain` cannot tell a dead one from one that is cut off with a backup and a liar.
An archive that needed all three would close that, but then dead sealers and one dead node would stop reads.
