# The Node.js publisher spends a write's patience on the lookup of a dead primary's name
State: open
Kind: broken promise
Found by: an independent tester of the dialling

**How it shows.** A primary's machine died, and lookups of its name got no answer, as when a site goes down with its name server. Other names resolved at once.
A `put` that began 5 s later was refused after 20 s with `getaddrinfo EAI_AGAIN`, in three runs of three. On ee7c81b it was sealed in 4.9 s, in three of three.
[The manual](../../docs/faults.md) says that a dead node's shards get new primaries, and clients resend. The Go client took under 2 s.

With the second of the three machines dead, ee7c81b refused the write too, after 18 s. Probably the map was then asked of that machine, and two lookups held both of Node.js's threads.

**Cause.** In `js/src/primaries.ts` no timer runs until the lookup has ended, and a request that waits for it is not handed back. So one attempt outlasts the write's patience, and the map is not fetched again in that time.

**Test.** A script, among the known issues. In the control the dead machine's name resolves.
