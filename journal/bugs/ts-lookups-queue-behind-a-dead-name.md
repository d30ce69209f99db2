# In Node.js, unanswered lookups of one seed's name keep a publisher from the other seeds
State: fixed
Kind: broken promise
Found by: an independent tester of the dialling

**How it shows.** The second of three machines died, and lookups of its name got no answer. Other names resolved at once.
A `put` to a shard whose primary it had been was refused as `unreachable` after 34 s, in three runs of three. The package of ee7c81b refused it after 18 s.
[The manual](../../docs/faults.md) says that a dead node's shards get new primaries, and clients resend.
At 80 writes a second, about 2,350 of 3,540 failed in three runs of six, most of them for shards with healthy primaries. None did with 64 threads.

**Cause.** Node.js runs two lookups at once by default, and cannot cancel one. Maps and roots are read with `fetch`, which makes a lookup for each new connection.
Two for the dead name hold up those of the other seeds. With `UV_THREADPOOL_SIZE=64` the write was sealed in 21 s.
Reads would have to share lookups, as writes do, but `fetch` takes no lookup function.

**Fix.** In Node.js, requests to a host with a name go through `node:http`, over connections that share each lookup with the writes (`js/src/dial.ts`). The write was sealed in 21 s, as with 64 threads.
Two names whose lookups both hang still fill the two places. So a lookup that has waited 200 ms behind two others also goes to a second Node.js process, which has 64 places and ends with its last lookup (`js/src/lookup.ts`).

**Options.** A worker shares the same threads. `dns.resolve` needs none, but knows no hosts file or search list, and so could give another address than the system does.

**Tests.** "a name whose lookup hangs is looked up once" and "two names whose lookups hang leave room for a third" in `js/test/traffic.test.js`.

**Cost.** While two lookups hang, a new connection waits 200 ms and for a process to start. A program that embeds Node.js, or may start no process, waits for its turn as before.
