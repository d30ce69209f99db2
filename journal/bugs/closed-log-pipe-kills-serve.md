# Once the reader of the log had gone, the next line killed the process and `serve` too
State: fixed
Kind: crash
Found by: an independent tester of what the commands report

**How it showed.** With the log shippers of three machines gone, one node's crash stopped all three within 8 s.

**Cause.** A Go program dies when a write to standard error meets a closed pipe, unless it asks for SIGPIPE.

**Fix.** The commands that keep a log ask for it, and count the lines as [lost](stalled-log-reader-freezes-node.md). Client commands still end, as `range | head` should.

**Test.** `TestARegistryRunsWithoutAReaderOfItsLog`. In the first case `serve` now starts the node again.

**Cost.** None.
