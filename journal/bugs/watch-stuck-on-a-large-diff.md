# On a link that carries half a MiB in time, a watch never gets past an epoch that changed 1 MiB of one shard
State: fixed
Kind: hang
Found by: an independent tester of the clients' fixes

**How it showed.** Over 600 kbit/s, `watch` repeated `no node answered in 10s` after 240 records of 4,800 bytes had gone into one shard. `range` read them in 27 s.
The TypeScript watcher failed in the same way. docs/go-client.md asks only that one reply of half a MiB fits in `ReadTimeout`.

**Cause.** A diff ends at 1 MiB (`diffFullBytes` in `crypto/proof/diff.go`), where a segment ends at half that. `comparison.refresh` (`client/compare.go`) neither cuts a request that
chokes nor falls back on `reread`. `Watcher.refresh` (`js/src/watch.ts`) cuts down to one older page, whose diff may still be that large.
It is [the earlier bug](watch-stuck-on-slow-link.md) with the changes in one shard.

**Fix.** A diff ends where a segment does, at half a MiB of keys and values together (`proof.FullBytes`). That serves both clients, and a fallback in each would first have waited out two timeouts.

**Test.** `TestADiffIsNoLargerThanASegment`, and the tester's script, which uses the Go watcher.

**Cost.** A large diff takes two to four times as many requests.
