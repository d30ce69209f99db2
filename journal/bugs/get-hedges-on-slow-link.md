# On a slow link, `get` of a large value fails as `not_held`, while `get --keys-from` reads it
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** A value of 500 KB crosses a link of 600 kbit/s in 7 s, and the manual asks only that half a MiB fit in 10. On a sound cluster of five, `get` exited with 4 after 10 s, six times
of six: "this node does not hold that key's shard". At 1 Mbit/s it failed once in three. `get --keys-from` read the same key each time.

**Cause.** `read.keyAsk` (`client/read.go`) hedges after at most 400 ms, also while the first reply is arriving, and the copies share the link. `ask.run` (`client/ask.go`) puts only
bulk reads and, since [the fix for short ranges](short-range-fails-on-slow-link.md), ranges again without hedges. The holders that ran out of time are not among the failures, so
`commonFailure` (`client/failures.go`) reports the refusal of a seed that is no holder.

**Fix.** Any read that fails while its reply crawls is put again as a large one: in turn, and without hedges. A read that runs out of time says so, before any other
node's `not_held`. The TypeScript client does not hedge, but its concurrent calls of `get` could choke each other, and now go on with fewer at once (`js/src/turns.ts`).

Leaving out the hedge whenever a reply is arriving would have let one node that trickles hold up every read for 10 s.

**Test.** `TestALargeValueIsReadAgainWithoutHedgesOnASlowLink`, `TestAReadThatRunsOutOfTimeDoesNotBlameANodeWithoutTheShard`,
"reads of keys that choke each other take turns" in `js/test/cluster.test.js`, and the tester's script.

**Cost.** The first 10 s of each such read are wasted, so the tester's took 17 s.
