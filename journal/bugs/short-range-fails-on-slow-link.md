# On a slow link, a range with a limit of 100 or less fails, while the same records are read with a higher limit
State: open
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** Over 560 kbit/s, `range --limit 100` of 100 records of 4,800 bytes failed after 10 s, and `--limit 101` succeeded. If a seed does not hold the shard,
the error is its `not_held`, and the exit code 4. docs/go-client.md says that `Range` takes as long as the link needs, if one reply of half a MiB fits in `ReadTimeout`.

**Cause.** `read.segment` (`client/range.go`) takes `bulkPace` only above 100 records, and only that pace gets `runBulk` and [its care for slow links](get-many-fails-on-slow-link.md).
A shorter range is hedged within 400 ms, so three copies share the link, and it is not put again. `Get` of a large value is hedged alike, and took 9 to 10 s where one reply took 7.

**Test.** The tester's script, among the known issues. The control has the limit 101.
