# An idle node with the least memory budget always refused some JSON requests for many keys as overloaded
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** With 128 MiB, a request for nine records of about 1 MiB got 429 every time, with no other reader.

**Cause.** A request could overdraw the allowance for replies only once. One that counts itself in several steps was refused for what it held itself.

**Fix.** `exchange.hold` refuses a request only while the others hold the whole allowance. Once one has overdrawn it, all others are refused, as before.

**Test.** `TestAReplyIsNotRefusedForWhatItHoldsItself`. In the original case 9 of 9 keys are now answered, and its control passes. The two
[floods](many-keys-passes-memory-budget.md) were run again, and peaked at 133 of 256 MiB and 119 of 128.

**Cost.** None.
