# Clients take a busy primary for a distant one, and swamp its backups
State: fixed
Kind: broken promise
Found by: a tester (a model), in runs at the limits
Test: `TestABusyNodeDoesNotSeemFar`, `TestAPrimaryThatSeemsFarKeepsItsReadsWhileTheBackupsAreStalling`, and `js/test/distances.test.js`

**How it showed.** At three times the peak, 40 to 50% of the reads failed, and the leaves and terms that backups made for them took 15 to 23% of the cores.

**Cause.** A full node answers even an empty request late. If all three of a survey were 15 ms late, the Go and the TypeScript client raised its distance, and turned to a backup. A read costs that several times as much.

**Fix.** A longer way adds the same time to each request, and a queue does not. So a distance rises only if the three agree to a quarter of the rise.
The Go client also keeps a read at a primary that is answering, if the nearer holder is stalling and [less than 40 ms nearer](stalls-send-reads-abroad.md).

**Cost.** A way that has grown, and whose round trips vary by over a quarter, takes more surveys to be seen. So does a long one behind a proxy.
With round trips of 80 to 320 ms there, 16% of a new client's reads were late in its first 20 s, against 4% with 17d23150, in one pair of runs.
