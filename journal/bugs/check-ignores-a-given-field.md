# `shardroot_check` succeeded beside a wrong root or key
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** A check of a signed root passed with another `root` in the request, and that of a receipt with another `key`. The reply named the true ones.
Also, an epoch of 2^64-1 and an impossible `witnesses.need` gave the status that means "try again".

**Cause.** All kinds share one request, and each read only its own fields. The other two errors were not marked as the caller's.

**Fix.** All of these are bad input. A field of another kind is refused in a fetch too.

**Tests.** `TestABadRequestNamesItsFault` and `TestWhatCanNeverWorkIsBadInput`.

**Cost.** A caller that sent such a field, which the manual never offered, must leave it out.
