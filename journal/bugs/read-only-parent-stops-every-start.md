# No process starts from a volume that is mounted within a read-only system image
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's fixes

**How it showed.** A machine's folder was a writable volume within a squashfs image. Every start ended with `sync ...: invalid argument`.

**Cause.** [An earlier fix](power-cut-empties-first-folder.md) syncs the two folders above a process's own, and squashfs has no fsync.

**Fix.** `ifOurs` (`app/registry/sync.go`) passes over a file system that has nothing to sync. The syncs of a process's own writes are as strict as before.

**Test.** `TestAFolderMayBeWithinAFileSystemThatCannotSync`. The tester's script showed the bug before the fix, and it and its control pass after.

**Cost.** None.
