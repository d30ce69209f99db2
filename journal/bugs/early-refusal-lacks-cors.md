# A browser could not read the refusal of a node that was starting
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes, reading the code

**Cause.** `api.WriteRefusal`, which answers for a node that is starting or whose port is full, set no `Access-Control-Allow-Origin`. A page then sees a failed
connection, which the client does not try again, in place of `recovering` or `overloaded`.

**Fix.** It sets the header.

**Test.** `TestABrowserMayReadAnEarlyRefusal`.
