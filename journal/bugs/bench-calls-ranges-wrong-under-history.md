# `bench` called honest range proofs wrong in a registry that keeps history
State: fixed
Kind: broken promise
Found by: a model, in the first run of the recovery benchmark

**How it showed.** After `keep-history` of any prefix, `bench` reported wrong answers and exited with 1: "the range proof goes on past its end".

**Cause.** A client that hides versions asks for more records than the limit. `bench` verifies proofs later and by itself, and its question did not name the hidden prefixes.

**Fix.** It takes them from the segments' own question.

**Test.** `TestBenchVerifiesRangesWhereHistoryIsKept`.

**Cost.** None.
