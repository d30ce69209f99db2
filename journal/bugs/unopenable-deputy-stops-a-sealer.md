# A sealer does not start if its `deputy.pem` cannot be opened
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's fixes

**How it showed.** With a link to itself in place of `deputy.pem`, the sync that precedes a start failed. A sealer [should run without that file](damaged-deputy-spoils-certificates.md).

**Cause.** [An earlier fix](power-cut-empties-first-folder.md) counted it among the keys that must be synced.

**Fix.** `SyncStored` (`app/registry/sync.go`) syncs it, and a failure there is only logged.

**Test.** `TestOnlyAKeyThatNoPeerHasMustBeSynced`.

**Cost.** None.
