# Revoked and expired credentials kept their places among the 1,024 for unsigned writes
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

**How it showed.** After 1,023 such credentials had been revoked, no other could be issued.

**Cause.** Nothing was ever taken off the list, so that a backup would know of every credential that its primary had.

**Fix.** An allowance has an end, which is an epoch, and a backup tests it against the epoch by which the batch was judged. It stays listed for 64 epochs more without taking a place. A backup
blames nobody for a batch older than that. The sealer that adds an allowance ends those that have lapsed, so the ledger need not parse certificates.
`allow-unsigned` also refuses a lapsed credential, and divides a long list of files among requests that a sealer will read.

**Test.** `TestLapsedCredentialsGiveUpTheirPlaces`. On the real programs the next credential is now issued.

**Cost.** Up to ten more bytes in each notice for each allowance.
