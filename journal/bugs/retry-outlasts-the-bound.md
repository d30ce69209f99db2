# A retry in a shard that came back from an archive takes over 96 s
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownACaseEndsOnTimeThoughItIsBeingAskedFor`

**How it shows.** Sixteen shards lose all three disks, and come back from an archive. With no fault left, a Go client repeats its earlier writes with `RetryOf`. They rightly end `unknown`, but the slowest took 108, 106 and 112 s in three runs, where the manual says 96 s.
If the nodes keep their disks, each retry reports `sealed` within a second.

**Cause.** A retry waits about 52 s until its earlier deadlines have closed. It should then be asked for during `provingTime`, which is 10 s. But `Inquirer.ask` repeats a request that no node can answer for 4 s, and the other shards' items then go to the next holder, up to three times.
`Inquirer.putOff` starts the 10 s only at the end of such a round, and looks at them only at the end of a later one. So up to three rounds of 12 to 24 s follow. The test shows that last step alone.

**What would fix it.** `Inquirer.look` could end a case by the clock. But after a power cut cases wait their turn for longer than that, and would end `unknown` without having been asked for. So the time must count from a case's first request. It was not tried.
