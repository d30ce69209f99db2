# `restore` into a larger registry fails at every run if reading one part takes longer than the proof window
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** One part, on a disk from which it took 20 s to read, went into 64 shards with a window of 6 s. All records were written. That run and the next then ended with `outside_window`,
so the new registry was never proven. The default window needs a part that takes five minutes, beside up to 31 others that are read at once.

**Cause.** `restoring.compare` (`tools/backup/restore.go`) reads the new registry with one `Range` for each part, at one epoch and at the pace of the part's file. It neither pins that epoch nor goes on at a later one.
The client's reading ahead hides this while the part's keys are in few shards.

**Fix.** A read that fails after it has advanced goes on from there at the latest epoch, unless a proof was bad. The spans never shared an epoch, and a pin would need an operator's credential.
`audit --full` had the same limit, and needs one epoch, so it pins that as `export` already did. It waits up to 3 s for the pin, and goes on without.

**Test.** `TestRestoreOutlastsTheWindow` and `TestFullAuditOutlastsTheWindow`. The original case and its control pass.

**Cost.** A restore whose registry goes down fails one read later. Without an operator's credential, an export or full audit must still end within the window.
