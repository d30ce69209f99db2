# The import of a watch's pipe learned of lost changes, and ran on without a word
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestACopyThatIsRecoveredStopsAndItsAdviceMendsIt`

**How it showed.** The copy's registry was recovered. The import said that a second signal would end it, and went on for good with a wrong copy.

**Cause.** A loss cancelled the context that signals cancel, and an import of a feed outlasts the first signal.

**Fix.** The context of signals now lies inside that of a loss, and whatever outlasts a signal goes on under the outer one. An idle copy also asks for a root every 10 s, so it needs no further change to notice. See [the design](../exact-copies.md).
