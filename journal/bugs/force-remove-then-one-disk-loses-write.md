# `remove --force` deleted one of the only two copies of a sealed write
State: fixed
Kind: lost data
Found by: an independent tester of suspected losses

**How it showed.** A backup was killed, a write was sealed, and its primary was removed at once. One lost disk then ended the shard.

**Cause.** The guard used the health that `status` shows, which counts a member that is silent or behind for up to three epochs.

**Fix.** The sealer waits for an epoch that is sealed after the request, and for two other members of each of the node's shards to report that they hold its
cut. That now covers the shards that the node is leaving or copying too. The change names that epoch, and the ledger refuses it if one of those shards has changed
since, or a member has restarted. The sealer then tries again with the next epoch.

**Test.** `TestForcedRemovalGoesByReportsThatFollowIt`, `TestForcedRemovalThatIsOvertakenIsCheckedAgain`, `TestRemovalIsRefusedIfItsEvidenceWasOvertaken`. The first
replaces `TestNodeIsExpendableOnlyBesideTwoHealthyMembers`, and has both of its cases. On the real programs the removal is now refused, and the write survives.

**Cost.** A forced removal takes up to an epoch longer, and a refusal three epochs and 3 s. Entries of the sealers' log have version 5; the earlier ones are still read.
