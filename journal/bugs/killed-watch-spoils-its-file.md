# After a watch was killed, its file never imported with success
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** `watch --state --json >> file` was killed in a large step. The next run joined its `start` line to half a line, which every import then named as bad.

**Cause.** No write to a file is atomic against a kill, a full disk or a power cut. The watch also recorded a step as printed before the file was synced.

**Fix.** `import` passes over a piece of a watch's line that is followed by a `start`, since that run prints the step again. A watch with a state syncs a file after each step.

**Test.** `TestAWatchsFileIsReadWhereverARunWasCutOff`. No test cuts the power under a watch.

**Cost.** One more fsync for each step that is printed to a file. That was not timed.
