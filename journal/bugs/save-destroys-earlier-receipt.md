# A `--save` that failed on a full disk destroyed the receipt that the file held
State: fixed
Kind: lost data
Found by: an independent tester of what the commands report

**Cause.** `os.WriteFile` empties a file first, and never syncs it. Configs, credentials, the relay's key and the list of issued certificates were written so too.

**Fix.** `sys/userfile` writes a new file, syncs it, renames it and syncs the folder, for all of those and for a watch's state and a process's identity. It keeps what
`os.WriteFile` kept: the mode, the owner and symbolic links, and it writes into a pipe or device as before. `sys/durable` could not serve,
since it brings Pebble's file system into the client, and has no modes. It stays for files in a locked folder, whose faults the tests inject.

**Test.** `TestAFailedWriteLeavesTheOldFile`, `TestExitCodesSayWhatWasDone`. On a full disk the earlier receipt now still verifies.

**Cost.** Two fsyncs for each file, and the right to write in its folder.
