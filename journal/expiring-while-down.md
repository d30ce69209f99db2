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
Naming the keepers in the statement does not help, since those former keepers need not have that statement. So the ledger has each archive's own list, and `retain` waits for those.
An archive proposes a new list in its report. Until it has seen that committed, it needs a majority of both lists.

**A lying keeper.** With majorities on both sides, the one keeper that they share can give the old statement. So `retain` waits for so many that every majority shares two.

| Keepers | An archive needs | `retain` needs, while an archive is down |
|--:|--:|--:|
| 3 | 2 | 3 |
| 4 | 3 | 3 |
| 5 | 3 | 4 |
| 24 | 13 | 13 |

With three keepers, one of the two sides must need all. That is `retain`, since it is rare and reports its failure. No unsigned word is believed, so a liar cannot stop reads either.

**What a statement lets expire** is worked out at each read, from its retentions and the roots' dates. So an archive that has a statement goes by it at once, and not only after its next round of upkeep.

**What remains.** An archive whose disk is restored from before a change of keepers, and that then reaches only most of those former keepers, [is served by them](bugs/former-keepers-give-a-lease.md).
A report that is in flight while `retain` runs may change an archive's list, but that archive has then just had the new retention from a sealer. No option was timed.
