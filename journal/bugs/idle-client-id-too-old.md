# After two idle minutes, a Go client's concurrent writes were refused as `id_too_old`
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

One caller polled for a root, and the others dated their ids by the one from before the pause. A new id after the refusal is no cure, since a dishonest primary could apply both copies.

A write is now dated as it first leaves, by a recent signed root (`client/dating.go`, `js/src/dates.ts`):

- After a pause, every caller waits up to 2 s for the one poll. It needs the sealers' signatures, and no witness.
- After a root that is dated over 10 s from now, other nodes are asked, and the newest counts.
- In Go, a stream whose node names a far later epoch gets no write until that is seen signed, or for 5 s. This alone was not enough: 2 of 60 puts still
  failed, whose map, root and primary all came from one node that was cut off.
- An id is fixed only once a node may hold a copy, so a failed dial no longer freezes it.

Tests: `TestEveryWriteAfterAPauseGetsARecentID`, `TestAWriteIsDatedByTheEpochOfItsPrimary`, `TestAWriteIsNotDatedByANodeThatIsCutOff`, `js/test/routing.test.js`. The tester's script and its control now pass.
Cost: a round trip after idleness. A client whose clock is off by 10 s asks all its seeds then.
