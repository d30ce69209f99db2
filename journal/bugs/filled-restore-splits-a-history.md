# After `restore --fill-from`, a key and its history disagreed
State: fixed
Kind: wrong answer
Found by: the authors, by reading; a tester (a model) then showed it

**How it showed.** `get` gave version 0 of a key, and `get --as-of` version 11.

**Cause.** A shard may end among a key's versions. If one side was lost, the two sides came from different exports.

**Fix.** At each such seam, `MendSeams` compares the key with its newest version. The one from the later export stands, so the key takes the version's value, or gets a version of that export's epoch.
Taking the whole key back to the earlier export would have been simpler, but would drop confirmed data that had survived.

**Test.** `TestAFilledKeyAgreesWithItsNewestVersion`.

**Cost.** The parts beside such a seam are read up to twice more. A version that is made up has a later epoch than the lost one had.
