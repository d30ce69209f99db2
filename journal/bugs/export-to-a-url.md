# An export to a URL reported success, and stayed on the local disk
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestARemoteNameIsNoPath`

**How it showed.** `shardroot export s3://backups/monday` printed `ok`, and so did `verify-export`. The files were in a local folder called `s3:`, so a nightly job looked healthy until its machine was lost.

**Cause.** To the system, a URL is a relative path.

**Fix.** The rules that all commands' flags keep now refuse `scheme:/…`, `host:/path` and `user@host:path` wherever the help names a file or a folder. So `--save`, `--state`, `--dir` and `--out` are covered, and a new command is too.

**The first fix was too narrow.** A second tester exported to `host:backups/monday`, `remote:bucket`, `[::1]:/b` and `\\nas\share`, and each printed `ok`.
A folder's name is now refused if its first part has any colon outside a time of day. A file's name keeps the narrow rule, since receipts and states are often called after keys, which have colons.
