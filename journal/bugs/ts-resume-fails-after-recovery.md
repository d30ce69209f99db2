# After a recovery, a TypeScript application could not resume its watch
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** With a stored root that was later than the watch and lost, every `resumeWatch` failed and called honest nodes liars.

**Cause.** It asked for a proof between two checkpoints of the old log. The nodes answered from the new one, and such a reply brings no hand-over.

**Fix.** If a saved root cannot be linked, the client fetches that node's root, and tries again if this has shown a hand-over. Always fetching first would cost each launch a request, and a wait for witnesses.
