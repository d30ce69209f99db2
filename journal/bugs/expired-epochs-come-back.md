# Expired epochs came back with an archive that had been down
State: open
Kind: security
Found by: a model that tested the archives

**How it showed.** One of two archives was down while the retention was shortened to purge a deleted value, and raised again. It returned and served the value for 30 more days. Any archive that was starting also served expired epochs, until a sealer answered.

**Cause.** The sealers kept only the present retention, and each archive took what had expired from its own last report. It had nothing of that on its disk.

**Fix.** The ledger keeps each retention that was raised, with its last epoch, unless a later one was as short. Every archive applies those too, so it does not matter whether any was up. Nodes refer nobody to an epoch that some archive has let expire.
A starting archive holds reads until it has asked the sealers. If none answers, it goes by its file `limits`. See [the design](../expiring-while-down.md).

**Test.** `TestWhatAShorterRetentionLetExpireStaysSo`, `TestWhatExpiredWhileAnArchiveWasDownIsNeverServed`.

**Cost.** Format 5: a list in the ledger's snapshot and in the list of archives, and the file, which is synced once in four epochs while epochs expire. A start's first reads wait for the sealers, 2 s for each that is silent.

**What is open.** An archive that missed a purge serves it to whoever asks it directly, until it reaches a sealer. Refusing would stop its reads whenever it starts without sealers. Asking the other archives has not been tried.
`TestAnArchiveThatMissedAPurgeServesNothingOfItWithoutSealers` is expected to fail.
