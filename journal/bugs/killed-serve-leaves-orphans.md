# A process outlives the `serve` that was killed
State: fixed
Kind: broken promise
Found by: a model that tested the operator's tools
Test: `TestAProgramThatStartsAgainStillDiesWithItsParent`

**How it showed.** After 4 of 80 kills of `serve`, a node or sealer ran on with its lock and ports. The next `serve` could never start it, and `ready` passed on the orphan.

**Cause.** A build with cgo starts itself again to relax its timers, from whichever thread it is on. Only the first thread has the signal that a parent's death sends.

**Fix.** The thread that starts the program again asks for the same signal.

**Cost.** One system call at each start.
