# Expired epochs came back with an archive that had been down
State: open
Kind: security
Found by: a model that tested the archives

**How it showed.** One of two archives was down while the retention was shortened to purge a deleted value, and raised again. It returned and served the value for 30 more days. Any archive that was starting also served expired epochs, until a sealer answered.

**Cause.** The sealers kept only the present retention, and each archive took what had expired from its own last report. It had nothing of that on its disk.

**Fix.** The ledger keeps each retention that was raised, with its last epoch, unless a later one was as short. Every archive applies those too, so it does not matter whether any was up. Nodes refer nobody to an epoch that some archive has let expire.
A starting archive holds reads until it has asked the sealers, the other archives and some nodes, and it asks those again whenever no sealer has news. If none answers, it goes by its file `limits`. See [the design](../expiring-while-down.md).

**Test.** `TestWhatAShorterRetentionLetExpireStaysSo`, `TestWhatExpiredWhileAnArchiveWasDownIsNeverServed`, `TestAnArchiveThatMissedAPurgeServesNothingOfItWithoutSealers`, `TestAFalseWordOfAPurgeDeletesNothing`.

**Cost.** Format 5: a list in the ledger's snapshot and in the list of archives, and the file, which is synced once in four epochs while epochs expire. A start's first reads wait for the sealers, 2 s for each that is silent, and meanwhile up to 2 s for the others. A second file, `contacts`, says whom to ask. While no sealer has news, one of those that lies can stop reads.

**What is open.** An archive that missed a purge, and reaches nobody who has heard of it, serves it to whoever asks it directly.
No fix can keep both promises. Take one run in which all other machines have died, and one in which they made a purge and are cut off. The archive has the same disk in both, and gets the same messages, namely none.
So it answers alike, but it must serve in the first and refuse in the second.
The promises are that `retain` acts within seconds, and that reads at named epochs go on while most sealers are down. These ways round the argument were worked out:

| Way | Why not |
|---|---|
| Serve only on a lease from the sealers | Built, and undone. The test of the bug passed. But on a real cluster, 15 s after its sealers were killed, an archived epoch that the unchanged program proved was refused. If the sealers have lost their log that is for good, so the archives would lose all the history that they exist to keep |
| Refuse only while nobody at all answers | An archive and one node behind the same partition still serve it, and the last surviving machine serves nothing |
| Refuse after a start, until somebody answers | An archive that is cut off while it runs still serves it, and the last copy is locked by one restart |
| Encrypt volumes, and let the sealers destroy keys | An archive that keeps its keys serves the purge, and one that does not is on a lease |
| Have `retain` wait for every archive | The operator would know, but the archive serves just the same, and a dead one would hold up the purge on the others. It would also miss what expires with no command |

Each root that it proves is a true one, and nobody is referred to it. So reads were kept.
`TestAnArchiveThatMissedAPurgeServesNothingOfItAlone` is expected to fail.
