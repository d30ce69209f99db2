# A power cut soon after a machine's first start empties its keys, and the manual's steps do not bring it back
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A machine got its first folder by the manual's start loop, on ext4. It was `ready`, a write was sealed, and then its power was cut. Afterwards every `process.json`, `identity.pem`,
`signer.key` and `deputy.pem` was empty, and `serve` exited at once. [The manual](../../docs/operations.md#restart-or-upgrade) calls a power cut safe.
Its steps for a lost folder changed nothing, since `tar --skip-old-files` skips the empty files. The data was intact. The risk lasts until the kernel writes the files out, about 30 s by default.

**Cause.** `tar` does not sync, and `Run` (`app/daemon/daemon.go`) syncs only what the process itself writes, and a sealer's share of the key. `init` and `join` do sync the folders that they make.
A file that an interrupted `tar` has cut short is skipped by the next one in the same way.

**Test.** The tester's script, among the known issues. It takes its `tar` lines from the manual. In the control the files are synced before the cut.
