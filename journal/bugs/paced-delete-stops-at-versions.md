# Under a rate, a range's delete with an old config never got past a run of versions
State: fixed
Kind: broken promise
Found by: a tester of the clients (a model)
Test: `TestARangeDeleteOutlastsVersionsThatUseUpItsRate`, and its twin in js/test/patience.test.js

**How it showed.** With `--rate 50` and a config from before `keep-history`, `delete --prefix` over 3,000 versions and one record ended `rate_limited` with nothing deleted, on every run.

**Cause.** A bulk delete resends for as long as it makes progress. [A version that it passes over](old-config-stops-a-range-delete.md) uses up the rate, and did not count as progress.

**Fix.** It counts, in Go and TypeScript.

**Cost.** None.
