# A Go answer changed when its caller reused the key's buffer
State: fixed
Kind: wrong answer
Found by: an independent tester of the clients

`Answer.Key` and `Many.Keys` were the caller's slices, so an earlier answer named the wrong key, and its receipt failed. Both are now copies.

Test: `TestAnAnswerKeepsItsKey`. The tester's script and its control now pass. Cost: one copy of each key.
