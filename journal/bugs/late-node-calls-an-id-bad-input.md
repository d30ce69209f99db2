# A node that had been paused refused valid writes as `bad_input`
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** Two nodes were paused for 24 s, and then cut off. Of 513 writes whose ids named the newest sealed epoch, 6 got status 400, which tells the caller to correct the request.
The Node.js publisher takes `bad_input` as final. The Go client tries again.

**Cause.** A node that had just had a notice took an id more than 14 s ahead of it for one from the future. But that notice may have waited in a socket for any length of time.

**Fix.** Such an id gets `recovering`. Only one that is more than a year ahead is `bad_input`.

**Test.** `TestAnIDIsBadInputOnlyIfNoLagExplainsIt`. Three more runs of the case had no 400.

**Cost.** An id that really is up to a year early gets 503, and no longer 400.
