# If one sealer was far away, a killed leader got no successor
State: fixed
Kind: hang
Found by: an independent tester of the clients' record

**How it showed.** One sealer of five was 150 ms from the others, and died. When the leader was killed too, nobody stood for election, and roots stopped.

**Cause.** The transport reports a dead peer at each failed dial, and each report set the time of the campaign anew. Since sealers
[take turns](election-over-long-links.md), that time could lie beyond the next dial. The simulation reported a death only once, and so missed it. It now repeats the report for a killed process, at each redial.

**Fix** (`consensus/timing.go`). Only the first report since the leader was heard counts, and it can only bring the campaign forward. A dead sealer's distance is forgotten.

**Test.** `TestRepeatedNewsOfALeadersDeathDoesNotPutOffTheElection`. On the real programs another sealer takes over.

**Cost.** None. Turns are still as long as the furthest living sealer needs, though a majority may be nearer.
