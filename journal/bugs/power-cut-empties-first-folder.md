# A power cut soon after a machine's first start empties its keys, and the manual's steps do not bring it back
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A machine got its first folder by the manual's start loop, on ext4. It was `ready`, a write was sealed, and then its power was cut. Afterwards every `process.json`, `identity.pem`,
`signer.key` and `deputy.pem` was empty, and `serve` exited at once. [The manual](../../docs/operations.md#restart-or-upgrade) calls a power cut safe.
Its steps for a lost folder changed nothing, since `tar --skip-old-files` skips the empty files. The data was intact. The risk lasts until the kernel writes the files out, about 30 s by default.

**Cause.** `tar` does not sync, and `Run` (`app/daemon/daemon.go`) syncs only what the process itself writes. That left out the unpacked slices of the opening key too, which nobody can make again, and any `data/` that was copied into place. `init` and `join` do sync the folders that they make.
A file that an interrupted `tar` has cut short is skipped by the next one in the same way.

**Fix.** A process syncs its folder at each start, before it listens (`app/registry/sync.go`): its keys and settings, `key/`, `data/`, and the two folders above. It does not start if its keys fail to sync.
A failure within `key/` or `data/` is only logged, since their readers fetch what is damaged. The manual's steps for a lost folder first delete the empty files outside `data/`, which mends a cut
between `tar` and the first start. A key file that is cut short and not empty must still be deleted by hand.

One `syncfs` would be shorter, but it waits for everything else that is written to the volume.

**Cost.** One fsync for each file at a start. With 65,536 files, the most slices that a key has, a sealer took 2.8 s to reach its ports on four busy cores.

**Test.** `TestAProcessSyncsTheFolderThatItStartsFrom`. In the tester's script the machine now comes back by itself.
