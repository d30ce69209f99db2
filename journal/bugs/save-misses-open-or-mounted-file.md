# --save exited with 0 without writing to an open file that has no name, and failed on a mounted file
State: fixed
Kind: broken promise
Found by: an independent tester of the commands' fixes

**How it showed.** `--save /dev/fd/3` of an unlinked file made a new file called `unnamed (deleted)`. A file that a container had mounted gave `device or resource busy`. No release had it.

**Cause.** [Saving by a rename](save-destroys-earlier-receipt.md) needs a name that can be replaced.

**Fix.** A file without one is written in place and synced, as a device is. Only there can a failure still spoil the old content.

**Test.** `TestAnOpenFileWithoutANameIsWrittenInPlace` and `TestAMountedFileIsWrittenInPlace`. The original case and its control pass.

**Cost.** None.
