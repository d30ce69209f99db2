# A node whose log was not being read froze at its next line
State: fixed
Kind: hang
Found by: an independent tester of what the commands report

**How it showed.** One machine logged into a full pipe. When another node stopped, its node tried to say so, and no write was sealed until the pipe was read.

**Cause.** The event loop wrote each line straight to standard error. So did `serve` before a restart, and any process before it exited.

**Fix.** A `logQueue` stands before standard error. A line is waited for up to 250 ms, so with a working reader nothing changes, and the last line before `os.Exit`
is still out. After one such wait, lines are queued up to 1 MiB and then dropped, and the log later says how many. The runtime still writes a panic directly.

**Tests.** `TestAStalledReaderOfTheLogCostsOneShortWait`, `TestARegistryRunsWithoutAReaderOfItsLog`. In the first case the registry now takes writes.

**Cost.** A goroutine for each burst of lines, and one pause of 250 ms when a reader stalls.
