# Expired epochs came back with an archive that had been down
State: fixed
Kind: security
Found by: a model that tested the archives
Test: `TestWhatAShorterRetentionLetExpireStaysSo`, `TestWhatExpiredWhileAnArchiveWasDownIsNeverServed`, `TestAnArchiveThatMissedAPurgeServesNothingOfItAlone`, `TestALyingKeeperNeitherHidesAPurgeNorStopsReads`, `TestAnArchiveServesOnALease`

**How it showed.** One of two archives was down while the retention was shortened to purge a deleted value, and raised again. It returned and served the value for 30 more days. Any archive that was starting also served expired epochs, until a sealer answered.

**Cause.** The sealers kept only the present retention, and each archive took what had expired from its own last report. It had nothing of that on its disk.

**First fix.** The ledger keeps each retention that was raised, with its last epoch, unless a later one was as short. Every archive applies those too, so it does not matter whether any was up. Nodes refer nobody to an epoch that some archive has let expire.
A starting archive asked the sealers, the other archives and some nodes, and believed their unsigned word. So one liar could stop reads, and an archive that reached nobody still served the purged value.

**Fix.** An archive [serves on a lease](../expiring-while-down.md#the-lease) from most sealers or most keepers, and `retain` waits until no lease can outlast it. The promise is now this:

> Once `retain` has returned, no honest archive serves what has expired, unless started with `--lost`. Copies that readers or caches took remain theirs.

**Cost.** An archive refuses reads while it reaches neither most sealers nor most keepers. No fix could avoid that. Take one run in which all other machines have died, and one in which they made a purge and are cut off.
The archive has the same disk in both, and gets the same messages, namely none. These ways round the argument were worked out before the lease was chosen:

| Way | Why not |
|---|---|
| Serve only on a lease from the sealers | Built, and undone. The test of the bug passed. But on a real cluster, 15 s after its sealers were killed, an archived epoch that the unchanged program proved was refused. If the sealers have lost their log that is for good, so the archives would lose all the history that they exist to keep |
| Refuse only while nobody at all answers | An archive and one node behind the same partition still serve it, and the last surviving machine serves nothing |
| Refuse after a start, until somebody answers | An archive that is cut off while it runs still serves it, and the last copy is locked by one restart |
| Encrypt volumes, and let the sealers destroy keys | An archive that keeps its keys serves the purge, and one that does not is on a lease |
| Have `retain` wait for every archive | The operator would know, but the archive serves just the same, and a dead one would hold up the purge on the others. It would also miss what expires with no command |
