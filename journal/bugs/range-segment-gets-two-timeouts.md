# A segment of a Go client's range can take twice `ReadTimeout` to fail
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it shows.** In network splits, four segments failed only after 11 to 17 s.

**Cause.** A range waits for the segment that it is reading ahead (`client/range.go`). If that fails, it asks again with a whole new timeout.

**Tried.** Counting the wait against the second try. Ranges and exports then failed if all nodes paused for 13 s, and [if their own process did](paused-reader-fails-its-range.md).
A long job that fails is worse than an error that comes late, so that was undone.

**Fix.** The wait counts against the second try again. Any read now gets back the time for which its own process was stopped, which it tells from a late timer, and an export fetches a part again after a timeout.
A range still fails if all of a shard's nodes pause for longer than `ReadTimeout`, as the manual says.

**Tests.** `TestASegmentThatWasReadAheadHasOneTimeout`, `TestAnAskGetsBackTheTimeForWhichItsProcessWasStopped`.
