# A read of many keys can fail later than its timeout
State: open
Kind: broken promise
Found by: a recorded run of `research/record`, with the seed 41
Test: `TestGetManyThatGetsNoProofEndsWithinTheReadTimeout`

**How it shows.** All servers were killed twice within four seconds. A Go `GetMany` that began meanwhile failed as `recovering` after 11.7 s, and the manual bounds a read to 10. That was the run's only violation, and no answer was wrong.

**Cause.** `GetMany` first fetches the root that its parts are to share, and each request then has the whole `ReadTimeout`. So the wait for the root is added to it. The test shows that; the record has only the call's total.

**What a fix needs.** One patience for the call, which a proof that arrives renews. A single deadline would fail large reads on slow links, which the manual promises to serve.
