# One empty page of a listing makes a recovery declare backed-up writes lost
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestARecoveryShowsItsPlanBeforeItSigns`, `TestAFailedReadHidesNoLiveCluster`

**How it showed.** The second page of one listing came with no body. `init --from` restored 2 records as of epoch 8, where the bucket had 8 as of epoch 14, and warned of nothing.

**Cause.** The bucket's client took that page for the last. The recovery listed three times, chose its base by one listing, and never compared that with the other two.

**Fix.** The client refuses a reply that is no listing. The recovery chooses its base by one survey, and signs only if a second one finds the same.
