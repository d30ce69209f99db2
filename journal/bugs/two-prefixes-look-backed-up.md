# A backup that no recovery could use was called whole, and revocations were called backed up
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestRangesInTwoPlacesAreNoBackup`, `TestRevokeAndAppointFailUnlessARecoveryWouldKeepThem`

**How it showed.** Two archives divided the keys, and one had a slip in its prefix. Every command said that all was backed up. So did `appoint` when half the keys had no archive, and `revoke` when only an archive without a bucket had stored it. A revoked publisher wrote again after the recovery.

**Cause.** Each archive judged only its own keys, and the sealers asked only whether those that were up had the charter. A change that was not backed up drew a warning, and exit code 0.

**Fix.** An archive surveys the keys of all that have buckets. The sealers count only those, if there are any, and want a whole epoch of every key. `revoke` and `appoint` exit with 1 otherwise. `invite` points out a bucket that differs from the last one's.
