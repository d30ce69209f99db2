# A TypeScript watcher's reread forgot at each step that the link was slow, and never caught up
State: fixed
Kind: hang
Found by: an independent tester of the TypeScript client

**How it showed.** A watcher of 10,000 keys, without values, was away past the window while 200 changed. The link had 480 kbit/s, `timeoutMs` was 2 s and the window 60 s, which is as 96 kbit/s with the defaults.
Each call of `next` fetched 3.7 MB in 62 s, and failed with `outside_window`. Before [the fix for bulk loads](ts-watch-proves-changes-key-by-key.md) it caught up with 2.1 MB in 36 s.
[The manual](../../docs/browser-client.md) says that a watcher goes on in smaller pieces, and [promises](../../docs/monitoring.md#what-is-proven) the net difference after any absence.

**Cause.** `Client.scan` (`js/src/client.ts`) keeps the size of segment that the link can carry in a local variable, `most`. `Watcher.reread` (`js/src/watch.ts`) now calls it for each 1,000 records, and not once for a span.
So every step asks for 1,000 again, and waits out a timeout at each of three holders before it asks for 125.

**Fix.** `Client.scan` takes that size and returns it, and `Watcher.reread` carries it through a span. It keeps one for hashes and one for values, so that large values do not shorten the segments of hashes.

**Test.** "a slow link is found out once, and not at each step" in `js/test/reread.test.js`.
