# With a config from before `keep-history`, a range's delete stopped part of the way
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestARangeDeleteLeavesVersionsThatItsConfigDoesNotKnowOf`, and its twin in `js/test/history.test.js`

**How it showed.** `delete --prefix` deleted some records, and exited with 4 and a bare `bad_input`.

**Cause.** Such a config lists versions as records, and no node takes the delete of one.

**Fix.** In Go and TypeScript, a key that has a version's form and whose delete is refused as `bad_input` is passed over, and not counted.
Leaving out all keys of that form would spare true records outside kept prefixes. Taking the prefixes from `status` would let any one node spare them.

**Cost.** With such a config, a delete is still sent for each version.
