# Replacing the sealers in turn could destroy the opening key, since `ready` did not wait for a newcomer to fetch it
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** On a slow link each new sealer was ready with 2 to 6 of 64 slices. After the third, the registry could never split again.

**Cause.** The key was fetched in the background, and neither readiness nor the guard of a replacement knew of that.

**Fix.** The share is part of [readiness](ready-before-the-root-log-is-back.md), which [a replacement requires](second-replacement-passes-the-guard.md) of the others.
Four more faults of the same kind went with it.

- Only the first section of a slice was checked. Now all of it is, at each start and then one slice a second.
- A fetched slice's folder was never synced.
- A sealer that failed to read a slice said that it did not hold it.
- One slice that nobody had stopped the fetching of all later ones. It is now logged and counted in `sealer_lost`, and is asked for again by the scrub.

**Test.** `TestShareIsLackingUntilItIsDurable`, `TestSliceThatCannotBeReadIsAwaitedAndOneThatIsLostIsNot`, `TestShareIsScrubbed`. On the real programs the
registry now splits to 50 shards after three replacements.

**Cost.** `ready` takes as long as a sealer needs to read its share, or to fetch it. A fetched slice costs two more fsyncs of folders, on nodes too.
