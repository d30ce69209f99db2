# TypeScript's `deleteRange` deleted another range if its caller reused a bound's buffer
State: fixed
Kind: lost data
Found by: a tester of the clients (a model)
Test: "a range is deleted, but for what has changed since it was read" in js/test/publisher.test.js

**How it showed.** With one scratch buffer, a `deleteRange` of one tenant beside a read of another deleted all of the second, left the first, and reported success.

**Cause.** It read the caller's bounds after waiting for the next root. This is the mistake of [answer-keeps-callers-key](answer-keeps-callers-key.md).

**Fix.** It copies them at the call. The tester found that every other call does so. Go's call blocks, so its caller cannot reuse them.

**Cost.** None.
