# A TypeScript watcher that was away past the window during a bulk load of small records never catches up
State: open
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** 200,000 small records were written while a watcher was away. The window was 30 s, the cluster idle, and the link loopback. Each call of `next` worked for 32 s and failed with `outside_window`.
A watcher of keys only, followed by a `range` of all the values, took 16 s in all. Before [the fix for slow links](ts-watch-rereads-every-value.md) the watcher caught up in 10 s.
[The manual](../../docs/monitoring.md#what-is-proven) promises the net difference after any absence. The default window is ten times as long, and was not tried.

**Cause.** `Watcher.fetchValues` (`js/src/watch.ts`) proves each changed key as `getMany` does, however many of a page's keys have changed. That costs several times as much for a record as a range does.
The epoch leaves the window before it ends, and `next` keeps nothing of the attempt.

**Test.** A script, among the known issues. The control is the watcher of keys only.
