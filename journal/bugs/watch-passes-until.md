# `watch --until E` printed changes made after E, and exited with 0 at a later epoch
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client and the command line

**Cause.** Past the window, `Watcher.Next` jumped to the latest root, and the command looked at its bound only between steps. A start without `--since`, a state
that was already past E, and Ctrl-C also gave exit code 0 at another epoch.

**Fix.** `NextUpTo` takes the bound. The command starts no later than E, and exits with 0 only there. It gives up on E once a try that aimed at it is refused as outside the window.

**Tests.** `TestWatchEndsAtUntilOrFails`. `TestWatchCatchesUpFromBeyondTheWindow` relied on
passing its bound, and now names an epoch that is provable. The first case stops at E.

**Cost.** A script that named a forgotten epoch to mean "catch up" must name the latest.
