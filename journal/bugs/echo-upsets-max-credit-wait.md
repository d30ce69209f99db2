# A new stream's wait for its echo upset `MaxCreditWait`
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried the write streams
Test: `TestOnlyWritesBeyondTheCreditExpireWhileAnEchoIsLate`

**How it showed.** With a limit of 500 ms, a node's pause of 0.7 s had 1,208 of 1,500 small writes refused, though it had given credit for them. In a pause of 4 s, writes beyond the credit waited all of it.
[The fix for slow uplinks](go-first-message-outlasts-its-ids.md) brought this bug.

**Cause.** All waiting writes or none counted as waiting for credit, by whether the last echo had been slow.

**Fix.** Only as many expire as exceed the free credit. The tester's script passes.

**Cost.** With that option, the client adds up a node's queue at each turn until the stream has opened fully. That was not timed.
