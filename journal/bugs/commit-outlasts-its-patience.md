# A transaction could take far longer than the manual's 54 s
State: fixed
Kind: broken promise
Found by: reading the code
Test: `TestChangesOfPrimaryGiveATransactionNoMoreTimeThanDoubtDoes`, `TestAnAttemptThatOutlastsThePatienceShortensTheAppeal`, and their twins in `js/test/transactions.test.js`

**How it showed.** Against scripted nodes, with the default patience. A Go `Commit` whose eight shards changed primaries 8 s apart took 98 s. A TypeScript one whose primary and backup each held it for their whole 20 s took 60 s.

**Cause.** Each part's first change of primary gave all parts a new patience, as did the end of a wait for a shard that was down, and doubt then tripled the last one. An attempt that began just in time could take 20 s more, and the appeal had its whole time after that.

**Fix.** One rule, in `client/patience.go` and `js/src/patience.ts`. Renewals and doubt together give three times the patience, and an appeal is awaited until 24 s after that. The two cases now take 53.5 and 53.6 s.

**Cost.** A transaction that meets changes of primary for over 30 s is now refused. One that a censor holds to the end has as little as 3 s for its appeal, or 2 s in TypeScript. It may then end `unknown`, though the backups go on with it.

**A second cause.** Attempts were not cut short, so a node that held one beyond its own 20 s could add up to 10 s in Go. An attempt now ends when only the least time for an appeal is left, which is 3 s.
That is over 20 s after the last one can begin, so no node that keeps to its time is cut off. `TestAnAttemptThatIsHeldKeepsACommitWithinItsTime` shows it. TypeScript already ended each request after 22 s.
