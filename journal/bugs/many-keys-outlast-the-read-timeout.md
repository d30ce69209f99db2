# A read of many keys can fail later than its timeout
State: fixed
Kind: broken promise
Found by: a recorded run of `research/record`, with the seed 41
Test: `TestTheWaitForARootCountsTowardTheReadTimeout`, `TestOnlyAProofRenewsACallsPatience`, `TestAPartialReplyDoesNotRenewASmallCallsTimeout`

**How it shows.** All servers were killed twice within four seconds. A Go `GetMany` that began meanwhile failed as `recovering` after 11.7 s, and the manual bounds a read to 10. That was the run's only violation, and no answer was wrong.

**Cause.** `GetMany` first fetches the root that its parts are to share, and each request then has the whole `ReadTimeout`. So the wait for the root is added to it. The test shows that; the record has only the call's total.

**Fix.** A call has one `asking.Patience`, and each of its requests begins with the time that the call has spent since its last proof. A single deadline would fail large reads on slow links, which the manual promises to serve.
A root does not renew the patience, and a reply that was still arriving does. Time in which the process was stopped is not counted.

**Others of the kind.** `GetMany` also gave a new timeout to a request that it put again after `overloaded`, and to all requests but the first after a slow start. `Watch` added its root's wait to its first pages', and
`Consistency` had three timeouts. All now share one. `RootAt` and a watcher's steps are several reads, each of which proves something or gives way to a slower method, and the manual now says so.
The TypeScript client promises its timeout only for each request, so it was left as it is.

**It came back.** With the seed 45, two calls of about a dozen keys failed after 14.8 and 14.9 s, while a shard had lost all three disks. The record has only those totals.
The fix had let every proof renew the timeout, and a test shows what follows: a node proves some of a request's keys late, and the others get ten more seconds.
Now proofs renew it only for a call of over 128 keys, or once it has had 64 KiB of them. Those are the calls that a slow link can keep from ending in time.
