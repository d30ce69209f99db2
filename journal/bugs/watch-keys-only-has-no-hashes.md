# `watch --keys-only` printed no hashes without `--json`
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client and the command line

**Cause.** It borrowed the printer of `range`, whose `--keys-only` prints the key alone.

**Fix.** It prints the hash where the value would be.

**Test.** `TestWatchEndsAtUntilOrFails`, and the first case shows the hash.

**Cost.** None.
