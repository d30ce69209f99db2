# An archive ended when its log found no room, and a bad block held it for half a minute
State: fixed
Kind: crash
Found by: the model that built the archives

**How it showed.** If the disk filled between the check for room and a write of Pebble's log, or had a quota, the process ended. And each read of a bad block of 1 MiB took 25 s or more, which is longer than a peer waits.

**Cause.** Pebble takes any failed write of its log or manifest for fatal. On a bad checksum it tries 327,680 flips of one bit, only to describe the damage.

**Fix.** A thin file system lies under Pebble (`volume/disk.go`). A write that finds no room waits and tries again, while the archive serves and reports a full disk. A read of a table's block checks its checksum first.
A failed sync still ends the process, since its outcome is unknown.

**Test.** `TestAWriteThatFindsNoRoomWaits`, `TestABadBlockIsRefusedBeforePebbleSeesIt`.

**Cost.** Each block that is read from the disk has its checksum computed twice; not measured.
