# A TypeScript watcher that was away past the window during a bulk load of small records never caught up
State: fixed
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** 200,000 small records were written while a watcher was away. The window was 30 s, the cluster idle, and the link loopback. Each call of `next` worked for 32 s and failed with `outside_window`.
A watcher of keys only, followed by a `range` of all the values, took 16 s in all. Before [the fix for slow links](ts-watch-rereads-every-value.md) the watcher caught up in 10 s.
[The manual](../../docs/monitoring.md#what-is-proven) promises the net difference after any absence. The default window is ten times as long, and was not tried.

**Cause.** `Watcher.fetchValues` (`js/src/watch.ts`) proves each changed key as `getMany` does, however many of a page's keys have changed. That costs several times as much for a record as a range does.
The epoch leaves the window before it ends, and `next` keeps nothing of the attempt.

**Fix.** `Watcher.reread` goes in steps of 1,000 records. After one in which over a third had changed, it takes the values along: first of 32 records, and then for as long as they come to at most 1 KiB for each change.
Other values still come as in `getMany`. A hash does not tell a value's size, so one step may yet fetch large values that did not change. Moves that fail therefore take the two ways in turn.

The tester's script took 28 s of its 30 on another try, and now takes 8 s. With 300,000 records it failed, and now takes 12 s. The script for slow links still fetches 154 KB.
Go's watcher also proves key by key, but took 7 s for 300,000, and is unchanged.

**Options.** For each small record, a range took about 50 µs and `getMany` 145 µs. So a scan of all hashes, and then a range of the values, would take twice as long as one pass.

**Cost.** On a slow link, large values right after many small changes may cost one more call of `next`. A prefix that cannot be read once within a window still keeps a watcher behind.

**Test.** `js/test/reread.test.js`.
