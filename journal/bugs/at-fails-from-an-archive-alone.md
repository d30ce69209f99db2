# `--at` failed if the only seed was an archive, whose handler panicked
State: fixed
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestTheStatementOutlivesEverySealerAndARestart`, `TestAReleasedProgramReadsThePastFromArchivesThatDivideTheKeys`

**How it showed.** `get --at T --node ARCHIVE` failed every time. No release had this bug.

**Cause.** Archives served neither the sealers' list nor tiles, and the server took a route for tiles for granted.

**Fix.** Archives pass on the list, and answer `not_found` for a tile. The client then reads signed roots.

**Cost.** Without the list, the search [needs every root](at-needs-every-header-without-the-list.md).
