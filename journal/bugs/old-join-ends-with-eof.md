# An earlier release's `join` tried for 30 s, and ended with EOF
State: fixed
Kind: broken promise
Found by: an independent tester of the network

**How it showed.** `join` and `drain` of 4e21f80, against today's sealers, said that the request "may still take effect", and nothing of releases.

**Cause.** A sealer hung up on a visitor whose request it could not decode.

**Fix** (`readVisit` in `net/transport`). It answers with a refusal, which that release can read. Both commands now exit with 4 at once, and say to use the sealers' release.

**Test.** `TestAVisitorOfAnotherReleaseIsToldSo`.

**Cost.** None.
