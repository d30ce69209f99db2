# A config from before `keep-history` passes the rehearsal, and cannot restore
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAConfigFromBeforeAHistoryRestoresItFromTheBucket`

**How it showed.** The operator had kept a `reader.json`, and later ran `keep-history`. After a total loss, `restore` from the bucket asked for a newer config, of which there was none.

**Cause.** The charter's list of kept prefixes was trusted no more than the config that lies in an export, though most sealers have signed it.

**Fix.** `restore` takes the prefixes from the charter, and adds those of the config that the charter came too early for. An export has no charter, so it still needs the config, and has a copy from which to make one.
