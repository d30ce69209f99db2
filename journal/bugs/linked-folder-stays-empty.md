# The manual's steps do not mend emptied files behind a symbolic link
State: fixed
Kind: hang
Found by: an independent tester of joins and first starts

**How it showed.** Each sealer's `data/` was a link to a volume, and every file was emptied before the first start. After [the steps for a lost disk](../../docs/operations.md#a-lost-disk)
the processes ran, but the founding logs were still empty, and no root came. If `/var/lib/shardroot` itself is a link, the steps mend nothing, and `serve` exits at once.

**Cause.** `find` follows no links, so it deletes nothing behind them. `tar` follows them, and skips the empty files there. [The earlier fix](emptied-first-folders-have-no-log.md) covers only plain folders and mount points.

**Fix.** The steps now go through the names in the first folder, and delete those that are empty files on the machine, wherever they lead. So they delete only what `tar` then brings back.
`find -L` over the whole folder would also have deleted others' empty files behind any link there.

**Test.** `TestTheManualMendsEmptiedFilesBehindLinksAndDeletesNoOthers` runs the manual's own lines.

**Cost.** One more `ssh`. A link to a single emptied file is replaced by a plain file.
