# `--at` failed behind a front that passes only `/v1/`
State: fixed
Kind: broken promise
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestASearchByTimeGoesByTheStepsOfTheClocks`

**How it showed.** 6 of 6 searches failed, with no fault. No release had this bug.

**Cause.** The sealers' list ends an epoch before the latest root, or is absent before format 5. The client read the other headers only from `/tile/`.

**Fix.** A few headers are read as signed roots, and so are any that no tile gives. Nodes serve the tiles at `/v1/tile/` too, in any format. Now 0 of 6 fail.

**Cost.** Behind such a front, nodes of an older release take two requests for each epoch. That is [a bug of its own](at-needs-every-header-without-the-list.md).
