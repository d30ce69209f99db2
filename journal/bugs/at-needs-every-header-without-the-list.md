# Without the sealers' list, `--at` needed the header of every root since its time
State: fixed
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeDoesWithoutAnOldRoot`, `TestALostRootHidesNoStepBack`

**How it showed.** The list of steps back was signed on request, so there was none before format 5, or without most sealers. A search then read all headers since its time: two requests for 256 epochs from tiles, or two for each epoch from an archive.
It failed if one was out of reach. That is so for a root that every sealer has lost. With no sealer up, it is so for those before a node's last 2^20 epochs (24 days), and those that an archive does not keep.

**Cause.** Any header that is not read may be misdated, and no other header shows that. To bisect without them would let a node cause a wrong answer by withholding some.

**Fix.** [Each statement](../statements.md) names the list, with the dates on both sides of each step, and nodes and archives store the newest. So the search reads only a few roots of one stretch, at most 35 in a month's log.
It goes back from the stretch's end, and around a root that it cannot get. A single lost root now fails only the two times next to it.
