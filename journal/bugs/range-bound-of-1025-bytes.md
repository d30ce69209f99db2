# A range bound of 1,025 bytes got a proof that no verifier takes
State: fixed
Kind: wrong answer
Found by: an independent tester of the HTTP API

**How it showed.** Asking for what follows a key of 1,024 bytes, with that key and a zero byte as `start_hex`, gave 200 and a proof that every verifier
rejects, or 503 in JSON.

**Cause.** The query parser allowed 1,025 bytes on purpose, the verifiers allow 1,024, and `Server.segment` had a check of its own in place of theirs.

**Fix.** Bounds have the limit of keys, and `segment` asks `verify.Question.Validate`. No `next_hex` is ever longer than a key, so paging is not affected.
Raising the verifiers' limit would have left the released ones rejecting those proofs. `/v1/diff` already used the verifier's check.

**Test.** Two rows of `TestEachRefusalHasItsCode`. On the real programs the request is now `bad_input`, and the control passes.

**Cost.** None.
