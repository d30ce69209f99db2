# `restore` into a larger registry fails at every run if reading one part takes longer than the proof window
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One part, on a disk from which it took 20 s to read, went into 64 shards with a window of 6 s. All records were written. That run and the next then ended with `outside_window`,
so the new registry was never proven. The default window needs a part that takes five minutes, beside up to 31 others that are read at once.

**Cause.** `restoring.compare` (`tools/backup/restore.go`) reads the new registry with one `Range` for each part, at one epoch and at the pace of the part's file. It neither pins that epoch nor goes on at a later one.
The client's reading ahead hides this while the part's keys are in few shards.

**Test.** The tester's script, among the known issues. The control has the default window.
