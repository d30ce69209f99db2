# `init --sample` reads a file in UTF-16 as other keys, so all the real ones fall in one shard
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A sample of 1,000 keys, saved as Windows PowerShell does, was taken without a word. All its keys fell in one of 8 shards, and shards never merge.

**Cause.** `specFlags.readSample` (`app/cli/spec.go`) decodes as UTF-8 whatever the byte order mark says. `import` reads UTF-16, and `get --keys-from` refuses it.

**Test.** The tester's script, among the known issues. The control is UTF-8 with a byte order mark and CRLF.
