# On a slow link, a range with a limit of 100 or less fails, while the same records are read with a higher limit
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** Over 560 kbit/s, `range --limit 100` of 100 records of 4,800 bytes failed after 10 s, and `--limit 101` succeeded. If a seed does not hold the shard,
the error is its `not_held`, and the exit code 4. docs/go-client.md says that `Range` takes as long as the link needs, if one reply of half a MiB fits in `ReadTimeout`.

**Cause.** `read.segment` (`client/range.go`) takes `bulkPace` only above 100 records, and only that pace gets `runBulk` and [its care for slow links](get-many-fails-on-slow-link.md).
A shorter range is hedged within 400 ms, so three copies share the link, and it is not put again. `Get` of a large value is hedged alike, and took 9 to 10 s where one reply took 7.

**Fix.** Every range goes through `runBulk`, and keeps its own pace for hedges.

**Test.** `TestAShortRangeIsPutAgainOnASlowLink`, and the tester's script.

**Cost.** A short range takes the link's lock twice, and waits for a turn while the link is narrow. The first attempt on a slow link is still wasted.
`Get` is unchanged: it was not seen to fail, and its reads share requests, so they cannot take turns in this way.
