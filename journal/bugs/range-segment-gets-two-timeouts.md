# A segment of a Go client's range could take twice `ReadTimeout` to fail
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** In network splits, four segments failed only after 11 to 17 s.

**Cause.** A range waited for the segment that it was reading ahead. If that failed, it asked again with a whole new timeout.

**Fix.** The wait counts against the second try (`readAhead.next` in `client/range.go`), except on a slow link, where the manual allows more time.

**Test.** `TestASegmentThatWasReadAheadHasOneTimeout`.

**Cost.** A range no longer outlasts a shard that is silent for between one and two timeouts.
