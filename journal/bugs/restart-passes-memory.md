# After a restart of all under load, nodes pass --memory by up to 71%
State: open
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** Nodes of 128 MiB with four cores and two full-size shards peaked at 150 to 219 MiB in the seconds after their start.

**Cause.** Probably the curve code's scratch memory: writes, reads without terms and the loading of shards each have a limit, and nothing limits them together. It has not been profiled.

**What is left.** No fix has been tried.

**Test.** The tester's script, among the known issues. It shows the bug only at times.
