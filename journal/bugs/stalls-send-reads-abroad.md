# A near replica's short stalls sent its readers to distant primaries
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestADistantPrimaryGetsNoReadsForANearHoldersStalls`

**How it showed.** Three machines held every shard, and two were 200 ms from the reader. The near one was paused for 40 ms in each 200, as under a CPU quota.
The Go client's median read took 203 and 205 ms in two runs, against 3 and 4 ms with 17d23150. No release had this bug.

**Cause.** The [rule that keeps reads at a primary](busy-primary-seems-far.md) while a nearer holder is stalling never looked at how far away the primary was.

**Fix.** It holds only for a primary that is less than 40 ms farther. The median was then 3 ms again.

**Cost.** A full primary that has been taken to be farther than that loses its readers to a stalling backup, until a survey shows it near again.
