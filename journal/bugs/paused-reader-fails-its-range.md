# A range or export fails if its own process is stopped for 10 s
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for a segment's timeout

**How it showed.** Commands that read from a healthy cluster were stopped for 12 s, as by Ctrl-Z. With a round trip of 0.3 s, 4 of 4 ranges and 4 of 4 exports then failed at once,
most with "no node answered in 10s". On loopback 5 of 8 exports did. None failed before [that fix](range-segment-gets-two-timeouts.md), or after a stop of 6 s.

**Cause.** `readAhead.next` in `client/range.go` counted the stop as the segment's time, so the second try had none left. This kept to the letter of `ReadTimeout`, but no shard was silent.

**Fix.** That change was undone. It is back now that a read gets back the time for which its process was stopped.

**Test.** `TestAnAskGetsBackTheTimeForWhichItsProcessWasStopped`.
