# A new registry from the same ceremony deletes the old one's backup
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestARegistryFromTheSameCeremonyIsRefusedTheBackup`

**How it showed.** A registry was lost, and a new one was made with the same `--key`. Its archive was given the same bucket, as one might before a `restore`. Within a minute the old charter, roots and records were gone.

**Cause.** The ceremony fixes the registry id, and that alone names a registry's folder in a bucket. The new archive took what it found there for its own damaged objects.

**Fix.** `join` and `set-bucket` refuse a place that has a charter of other founders under this id, and none of this registry's. They ask once, so the archive's own work costs no more.
That misses two such registries that are given one empty prefix at once, and a folder that is mounted for both. The manual wants a new ceremony for each registry.
