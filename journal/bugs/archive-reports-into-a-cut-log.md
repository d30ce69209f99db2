# An archive did not notice that its log had been cut short
State: fixed
Kind: lost data
Found by: a tester (a model) who tried [the fix for deleted files](archive-reports-into-a-deleted-log.md)
Test: `TestNoEpochIsCommittedToAFileThatWasCutShort`

**How it showed.** A running archive's log was truncated, as a tool that rotates `*.log` files does. It still had those epochs in memory, but lost them at the next crash.

**Cause.** The check after each epoch looked only for the file. The next write gives it its length again, with a hole.

**Fix.** A log's or manifest's length is compared with what was written to it, before each write and after each epoch. A flush makes up for a log, as for one that was deleted.

**Cost.** One `fstat` for each such write, and for each open file in each epoch. The time was not measured.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
