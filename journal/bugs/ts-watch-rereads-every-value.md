# A TypeScript watcher that was away past the window fetched every value again, and on a slow link never caught up
State: fixed
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** One of 1,000 records of 8 KB had changed. Over 2 Mbit/s, `shardroot watch` printed it after 47 KB and 2 s. The TypeScript watcher fetched 17 MB in 70 s, and did not move.
The window was 20 s. By the same sum the default window is outlasted by 30 MB of values on that link.

**Cause.** When no node has the older epoch, `Watcher.refresh` (`js/src/watch.ts`) scans its spans with their values, in JSON, which has each value twice. The epoch leaves the window before that ends, and
`next` starts over. Go's `reread` scans the hashes, and then fetches only the values that differ.

**Fix.** It does as Go does: it scans the hashes, and fetches the values that differ as `getMany` does. With the tester's script the change comes for 154 KB.

**Cost.** Where nearly all of many small records have changed, each is proven twice. Hashes or changed values that take longer than the window to arrive still keep a watcher behind.

**Test.** "past the window, only the values that differ are fetched" in `js/test/watch.test.js`.
