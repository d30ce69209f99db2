# Without the sealers' list, `--at` needs the header of every root since its time
State: open
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeDoesWithoutAnOldRoot`, `TestALostRootHidesNoStepBack`

**How it showed.** There is no signed list of steps back before format 5, or without most sealers. A search then read all headers: two requests for 256 epochs from tiles, or two for each epoch from an archive.
It failed if one was out of reach. That is so for a root that every sealer has lost. With no sealer up, it is so for those before a node's last 2^20 epochs (24 days), and those that an archive does not keep.
The test shows a lost root; the rest is from reading. Release bcc03b26 only bisected, so it mostly answered in these cases, and wrongly after a step back.

**Cause.** Any header that is not read may be misdated, and no other header shows that.

**Fix, in part.** Headers are read from the latest back, in runs of 4,096. The search stops at a root that is dated before the time, once the later epochs have together taken longer than the time is ago.
That root was sealed before the time whatever its date, so no earlier one can be the answer. Gaps count for nothing in the sum, since they may be jumps.
So the cost goes with the age of the time, and older roots may be lost. A time in a gap still needs all headers, since a step back anywhere makes it doubtful.
"Ago" is by the later of the client's clock and the latest root's date. If both are behind by more than the run reaches past the time, an earlier pass can be missed.

**What is open.** A time long ago is still slow, and a header after the time that is out of reach still fails the search.
That time is truly in doubt: the missing root may step back to before it, and be the right answer, while the roots before it were dated ahead.

| Option | Why not |
|---|---|
| Bisect when headers are missing | A node could cause a wrong answer by withholding them |
| Sealers sign the list in format 4 | Sealers of the last release do not know the request |
| Nodes and archives store the last signed list | Not built. It would cure the cases without sealers in format 5, and needs a new file and a regular request from every node |
