# An archive served nothing after a start on a disk without free inodes
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried the archives
Test: `TestAnArchiveStartsOnADiskThatTakesNoNewFile`

**How it showed.** Its reads hung, or it exited, at each start.

**Cause.** It went by the free bytes, and had Pebble open its volume for writing. That repeats a failed flush for ever while readers wait, or ends the process.

**Fix.** It first makes a few small files. If the disk refuses them, it counts as full until it takes them.

**Cost.** Eight unsynced files each time that a volume is opened for writing.
