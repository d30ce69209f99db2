# An archive from an old backup can get its lease from former keepers
State: open
Kind: security
Found by: the model that wrote the lease. A tester (a model) wrote the test

**How it showed.** It takes an archive whose disk is restored from a copy, a purge after that copy was made, and most of the keepers that the copy names. Those must have been cut off since before the purge, and the archive must reach only them.
It then proves the purged epochs, until one of those that answer it has heard of the purge.

**Cause.** `retain` waits for the lessors that the ledger has for the archive, and not at all if the archive itself has stored the statement. A restored disk takes back both that statement and the list.

**What might mend it.** None of these was built.

| Option | Why not |
|---|---|
| Have the ledger keep every list, and `retain` always wait for each | A registry that began with three nodes would need those three for every `retain`, even with all archives up |
| A keeper that knows of later keepers gives no lease | An archive that was down during a change of keepers would refuse reads while the sealers are down. It also rests on one keeper's unsigned word |
| After a start, take a lease only from sealers | One restart would lock the past for as long as the sealers are down |

Test: `TestAnArchiveFromAnOldBackupGetsNoLeaseFromFormerKeepers` is expected to fail.
