# A segment of a Go client's range can take twice `ReadTimeout` to fail
State: open
Kind: broken promise
Found by: an independent tester of the core

**How it shows.** In network splits, four segments failed only after 11 to 17 s.

**Cause.** A range waits for the segment that it is reading ahead (`client/range.go`). If that fails, it asks again with a whole new timeout.

**Tried.** Counting the wait against the second try. Ranges and exports then failed if all nodes paused for 13 s, and [if their own process did](paused-reader-fails-its-range.md).
A long job that fails is worse than an error that comes late, so that was undone.

**Test.** `TestASegmentThatWasReadAheadHasOneTimeout` is expected to fail.
