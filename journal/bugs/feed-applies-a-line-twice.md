# A feed's import applied a line twice, and undid a later write
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** The link of `watch | import` failed for 150 s after a write had left. Somebody deleted that key in the copy, and the import put it back.

**Cause.** The importer dropped a line's request id after 135 s by its own clock, whether or not an attempt was unresolved, and whether or not epochs had passed.

**Fix.** A line gets a new id only after a node has called the old one expired. If it is in doubt, [proofs decide](../resending.md) whether it was applied.

**Test.** `TestALineInDoubtIsSettledByProofs` and `TestALineInDoubtKeepsItsIDWhileNoEpochPasses`.

**Cost.** Such a line takes one read for each epoch since it was sent. If those epochs have left the window and the key lacks the line's value, the line is `unknown` and a feed stops, where it went on before.
