# A refused PUT or DELETE had no Retry-After
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestARefusedWriteNamesAWait`

**How it showed.** The manual says that every 429 and 503 names a wait. No refused write did, and neither did the 503 of a node that was starting, which also lacked `Cache-Control`.

**Cause.** `Server.writeOne` and `WriteRefusal` send their own statuses, and only `Server.refuse` set the headers.

**Fix.** `askForWait` decides by the status, and all three call it.
