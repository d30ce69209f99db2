# The Node.js publisher spends a write's patience on the lookup of a dead primary's name
State: fixed
Kind: broken promise
Found by: an independent tester of the dialling

**How it showed.** A primary's machine died, and lookups of its name got no answer, as when a site goes down with its name server. Other names resolved at once.
A `put` that began 5 s later was refused after 20 s with `getaddrinfo EAI_AGAIN`, in three runs of three. On ee7c81b it was sealed in 4.9 s, in three of three.
[The manual](../../docs/faults.md) says that a dead node's shards get new primaries, and clients resend. The Go client took under 2 s.

**Cause.** In `js/src/primaries.ts` no timer runs until the lookup has ended, and a request that waits for it is not handed back. So one attempt outlasts the write's patience, and the map is not fetched again in that time.

**Fix.** A write's longest attempt that ended in a failed lookup uses none of its patience. So the map is fetched again, and the successor is tried.
If the map is then asked of the dead machine, [the write is still refused](ts-lookups-queue-behind-a-dead-name.md), as on ee7c81b.

**Test.** "a lookup that fails after the patience has run out leaves a write one more attempt" in `js/test/routing.test.js`. In the tester's script the write is sealed.

**Cost.** The write waits for the resolver to give up: it took 21 s, against 4.9 s on ee7c81b. If the primary stays and its name never resolves, a write is refused after two lookups instead of one.

**Attempts that failed.** Fetching the map every 4 s while a request had no connection sealed the write in 4.9 s. But with a silent first name server, a write that took 17 s without it ended `unknown` after 35 s.
The likely cause is that the added lookups queued before those of the confirmation. Every 6 s was no better. A limit of 11 s on the wait for a connection outlasted the patience, and the write was refused.
