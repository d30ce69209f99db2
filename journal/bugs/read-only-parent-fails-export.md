# `export`, `init` and `issue` fail on a volume that is mounted within a read-only system image
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Each was given an empty, writable volume whose mount point was in a squashfs image, and exited with 1: `sync ...: invalid argument`. `serve` and `join` worked there.

**Cause.** `MakeDir` (`sys/durable/durable.go`) syncs the parent of a folder that already exists, and forgives only a lack of permission. Squashfs has no fsync.
[The fix for starts](read-only-parent-stops-every-start.md) changed only `ifOurs` (`app/registry/sync.go`).

**Fix.** Both now ask `durable.IsNotOursToSync`. The sync after `MakeDir` has made a folder itself is as strict as before.

**Test.** `TestAFolderMayExistWithinAFileSystemThatCannotSync` and `TestOnlyAFolderThatOthersMadeNeedsNoSync`. The tester's script showed the bug before the fix, and it and its control pass after.

**Cost.** None.
