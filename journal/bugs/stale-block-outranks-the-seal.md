# A block of an earlier registry in the log of steps keeps a replica from being repaired
State: fixed
Kind: broken promise
Found by: an independent tester of the WAL's stamps

**How it showed.** One block in the middle of a stopped node's `00000001.steps` was given what an earlier registry had in that place of the same file, as a lost write
on a reused disk leaves. The node started, mostly without a warning, and was still `recovering` after 45 s, and again after a restart. Once another node was killed, a shard refused
writes. The node became ready only after more writes had reached that shard. With noise in the block it caught up, as [the manual](../../docs/faults.md) says of a damaged disk.

**Cause.** A record's checksum covered its offset, but not its file or registry (`parseHeader` in `internal/node/store/seglog/replay.go`), so the foreign steps were replayed. By the code: one that
lists all its pages becomes the shard's head in `adopt`, with a seq past the sealed cut. `leftBehind` (`internal/node/recover.go`) and `Store.Rebuild` never go back, so the replica waits for the shard to reach that seq.

**Fix.** The checksum of each header in the logs of steps and of rows includes a stamp of the registry and the file's name. Such a block is then noise, and so is one of another file of the same store.
Records of 4e21f80 have no stamp, and count only up to the first file that has one.

**Not taken.** Dropping a shard whose last step is past the sealed cut. A node's notice may be older than its store, and the drop would cost the window and the pins.

**Cost.** Format 3 changes. Files that 4e21f80 wrote are unguarded until they are cleaned or folded.

**Test.** `TestStepsOfAnotherRegistryAreNotReplayed`. The tester's script passes.
