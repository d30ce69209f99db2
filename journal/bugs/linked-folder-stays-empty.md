# The manual's steps do not mend emptied files behind a symbolic link
State: open
Kind: hang
Found by: an independent tester of joins and first starts

**How it showed.** Each sealer's `data/` was a link to a volume, and every file was emptied before the first start. After [the steps for a lost disk](../../docs/operations.md#a-lost-disk)
the processes ran, but the founding logs were still empty, and no root came. If `/var/lib/shardroot` itself is a link, the steps mend nothing, and `serve` exits at once.

**Cause.** `find` follows no links, so it deletes nothing behind them. `tar` follows them, and skips the empty files there. [The earlier fix](emptied-first-folders-have-no-log.md) covers only plain folders and mount points.

**Test.** The tester's script, among the known issues. It runs the manual's own line. The control has no links.
