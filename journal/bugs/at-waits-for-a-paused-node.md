# One paused node made `--at` take 10 s
State: fixed
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeGoesPastANodeThatHangs`

**How it showed.** In 5 of 12 searches, with one of three nodes paused. No release had this bug.

**Cause.** Tiles were read from one node after another. Before format 5 the request for the sealers' list also waited for every node.

**Fix.** Tiles are hedged as other reads are, in runs of 4,096 epochs. The wait for the list ends once most of the nodes asked say that there is none.

**Cost.** The slowest of 12 searches took 0.9 and 1.0 s in two runs, and 0.8 and 0.9 s with the last release.
