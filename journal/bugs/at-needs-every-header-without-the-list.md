# Without the sealers' list, `--at` needs every root's header
State: open
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeDoesWithoutAnOldRoot`

**How it shows.** There is no signed list of steps back before format 5, or without most sealers. A search then reads all headers: two requests for 256 epochs from tiles, or two for each epoch from an archive.
It fails if one is out of reach. That is so for a root that every sealer has lost. With no sealer up, it is so for those before a node's last 2^20 epochs (24 days), and those that an archive does not keep.
The test shows a lost root; the rest is from reading. Release bcc03b26 only bisected, so it mostly answered in these cases, and wrongly after a step back.

**Cause.** Any header that is not read may be misdated, and no other header shows that.

| Option | Why not |
|---|---|
| Bisect when headers are missing | A node could cause a wrong answer by withholding them |
| Sealers sign the list in format 4 | Sealers of the last release do not know the request |
| Nodes and archives store the last signed list | Not built yet. It would cure the cases without sealers in format 5 |
