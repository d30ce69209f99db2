# A sealer that reached only the leader said that sealing waits, while roots came
State: fixed
Kind: hang
Found by: a tester (a model), on real processes

**How it showed.** Two sealers of five were down, and two of the others could not reach each other. The leader made roots, but those two reported `sealing waits for 1 more of the sealers`.

**Cause.** Each sealer sent only its own signature. So those two had two of the three that a root needs.

**Fix.** A sealer that is asked for its signature answers with all that it has. The receiver checks each, as it always did, whoever sends it.

**Test.** `TestSealersThatReachOnlyTheLeaderGetTheRoots`, which failed without the fix.

**Cost.** An answer is up to a majority of small messages in place of one. A sealer asks only after it has lacked a root for 100 ms. No format changed, and bcc03b26 has the same code for taking them.
