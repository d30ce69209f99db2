# A client that required witnesses could read nothing from an archive that was cut off from the sealers
State: fixed
Kind: broken promise
Found by: a model that tested witnesses

**How it showed.** `get --epoch` with a witness exited with 4, while the same `get` worked without it, and `root --epoch` worked with it.

**Cause.** Only the process that gave an answer was asked for the consistency proof up to the cosigned checkpoint, which it lacked. The same held for any client that knew a newer root, in Go and TypeScript.

**Fix.** If that process gives no proof, other nodes are asked (`checkGrowth` in `client/roots.go`, `growthFrom` in `js/src/follower.ts`). They are not blamed if theirs does not fit.

**Test.** `TestTheOnlyHolderOfAnEpochNeedNotKnowTheNewestCheckpoint`, and its twin in `js/test/log.test.js`.

**Cost.** None unless the first request fails.
