# An archive from an old backup could get its lease from former keepers
State: fixed
Kind: security
Found by: the model that wrote the lease. A tester (a model) wrote the test
Test: `TestAnArchiveFromAnOldBackupGetsNoLeaseFromFormerKeepers`, `TestRetainReturnsOnlyOnceNoArchiveCanServeByTheOldRetention`, `TestATermIsKeptUntilItsLessorsLeadArchivesOnward`, `TestAnArchiveFindsTheKeepersThatCameWhileItWasDown`

**How it showed.** It took an archive whose disk was restored from a copy, a purge after that copy was made, and most of the keepers that the copy names. Those had been cut off since before the purge, and the archive reached only them.
It then proved the purged epochs, until one of those that answered it had heard of the purge.

**Cause.** `retain` waited for the lessors that the ledger had for the archive, and not at all if the archive itself had stored the statement. A restored disk takes back both that statement and the list.

**What would not do.** None of these was built.

| Option | Why not |
|---|---|
| Have the ledger keep every list, and `retain` always wait for each | A registry that began with three nodes would need those three for every `retain`, even with all archives up |
| A keeper that knows of later keepers gives no lease | An archive that was down during a change of keepers would refuse reads while the sealers are down. It also rests on one keeper's unsigned word |
| After a start, take a lease only from sealers | One restart would lock the past for as long as the sealers are down |

**Fix.** Each statement's annex names the lessors, and an archive goes by the newest list that any answer shows it. The ledger keeps a former list until most of it have stored a later statement.
`retain` waits for most of every list that the ledger keeps, also when all archives are up. [The journal](../expiring-while-down.md#restored-archives) has the argument.

**Cost.** With all archives up, `retain TIME` now fails while half of the keepers or sealers are down. The public annex has the keepers' addresses.

**Limits.** A restored archive can still get a lease from most of a list that were removed while cut off and still run. So it can from a lying keeper, if its list has an odd length and the rest of a bare majority are cut off.
To rule out either, `retain` would have to wait for machines that may be dead. The manual states both.
An honest keeper that was restored too could take the liar's place. [That is since fixed](restored-keeper-gives-a-lease.md).
