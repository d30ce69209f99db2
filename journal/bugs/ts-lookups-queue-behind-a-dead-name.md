# In Node.js, unanswered lookups of one seed's name keep a publisher from the other seeds
State: open
Kind: broken promise
Found by: an independent tester of the dialling

**How it shows.** The second of three machines died, and lookups of its name got no answer. Other names resolved at once.
A `put` to a shard whose primary it had been was refused as `unreachable` after 34 s, in three runs of three. The package of ee7c81b refused it after 18 s.
[The manual](../../docs/faults.md) says that a dead node's shards get new primaries, and clients resend.
At 80 writes a second, about 2,350 of 3,540 failed in three runs of six, most of them for shards with healthy primaries. None did with 64 threads.

**Cause.** Node.js runs two lookups at once by default, and cannot cancel one. Maps and roots are read with `fetch`, which makes a lookup for each new connection.
Two for the dead name hold up those of the other seeds. With `UV_THREADPOOL_SIZE=64` the write was sealed in 21 s.
Reads would have to share lookups, as writes do, but `fetch` takes no lookup function. No fix has been tried.

**Fix.** In Node.js, requests to a host with a name go through `node:http`, over connections that share each lookup with the writes (`js/src/dial.ts`). The write was sealed in 21 s, as with 64 threads.
Two names whose lookups both hang still fill the two places that Node.js has.

**Test.** "a name whose lookup hangs is looked up once" in `js/test/traffic.test.js`.

**What is left.** Two names whose lookups hang. "two names whose lookups hang leave room for a third" is expected to fail. [Reads behind a silent node](gets-for-a-silent-shard-hold-up-all.md) and [holders beyond the twelfth](moved-past-needs-a-sealer.md) have like limits, and no test.
