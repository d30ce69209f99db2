# A table without its index was deleted though it had the last copy of a pin
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the fixes to archives and mends
Test: `TestAPinIsMendedFromTablesThatHaveLostTheirIndexes`

**How it showed.** All members lost their tables' indexes. The shard was mended from those files, which were then deleted, and a pinned epoch had no copy.

**Cause.** Only the newest version was ever mended, and only that kept the files.

**Fix.** A pinned cut that no peer gives whole is mended as the newest is. The files stay until every pin has passed its check.

**Cost.** A pin that cannot be mended keeps the files until `unpin`, and is read once more at each try.
