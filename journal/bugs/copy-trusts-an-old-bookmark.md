# A copy stays wrong if its state is put back together with its bookmark
State: open
Kind: wrong answer
Found by: the model that wrote [the bookmarks](../exact-copies.md)
Test: `TestKnownACopyIsExactOrStops`

**How it shows.** The machine that runs `watch --into` is put back from a snapshot. A key that was copied after the snapshot has since been deleted at the source. The next run, with `--catch-up`, exits with 0, and the copy keeps that key for good.

**Cause.** A net difference leaves out a key that was changed back. Only the bookmark says that later runs have written the copy, and it went back too.

**Why it is open.** The copy itself must show it. A mark in the copy needs a key that the user has not asked for, and the right to write it.
The run could also prove that the copy's watched keys have not changed since the bookmark's epoch. That would stop every copy that another writer shares, and needs that epoch to be provable in the copy still. Neither was built.
