# Backups lack the terms of the latest epoch, and spend 10 ms on a hedged read
State: fixed
Kind: broken promise
Found by: profiles of 24 dense nodes
Test: `TestBackupsHaveATransactionsTermsBeforeItsSeal`, `TestACopyAmendsNoStateThatOnlyAReaderHasDerived`, `TestTermsThatComeAfterTheirEpochAreKeptForTheWindow`

**How it showed.** One read in 200 derived a whole shard's terms. That took 3% of the nodes' CPU time, and 7% when they were late, which made them later.

**Cause.** A commit batch's terms were sent only after its seal. A copy could amend terms that the backups never had. And terms that came after their notice were dropped a few epochs later.

**Fix.** [Each of the three](../stray-reads.md#backups-that-lacked-their-terms) is mended where it arose.

**Cost.** A commit batch that was guessed wrongly has its terms sent twice.
