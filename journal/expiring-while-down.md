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
