# A shard without a quorum took up to 55 s to refuse a client that had connections to it
State: fixed
Kind: broken promise
Found by: a tester (a model), after the publisher's author had measured part of it
Test: `TestAWriteInDoubtIsRefusedInTimeByAShardWithoutAQuorum`, and "a shard with only its backup left after SIGSTOP refuses within ten beats" with its three siblings. The last two causes have `TestAConflictEarnsNoLaterDeadlineUntilEveryPartHasHadAnAnswer`, its twin in TypeScript, and `TestASilentBackupIsTheLastDetour`.

**How it showed.** Two of three real nodes were paused or killed, with beats of 2 s. Each client made a put, a transaction or 300 puts, at once or 6 s later. The promise is 20 s.
Clients that had not written before nearly kept it, which is why the commands did.

| Client that had written before | Before | After |
|---|--:|--:|
| Go, the primary paused | 33 s | 16 to 18 s |
| Go or TypeScript, a write in flight as the primary was killed | 30 s | Not met again |
| TypeScript, the primary paused | 34 to 55 s | 16 to 20 s |
| TypeScript, both backups paused | 53 to 55 s | 16 to 19 s |
| TypeScript, a transaction | 23 to 25 s | 16 to 19 s |

**Causes and fixes.** There were seven. The last two showed with all three members of one shard paused, among nine nodes.

1. A write in doubt was tried for three patiences, unless a node said `no_quorum`, which a silent primary never does. Both clients now stop after one patience, if the deadline has passed and the primary takes no connection.
   That is counted in beats, which stand still with the sealers, so a failover that waits for those is still outlasted.
2. TypeScript appealed on idle connections. A paused backup then seemed to hold the appeal, which earned it a deadline of 32 s. Each appeal now has a handshake of its own, as in Go.
3. TypeScript waited 12 s for a write and 22 s for a part, and then took the next idle connection to the same node. After 4 s of silence it now tries a handshake, and drops all those connections if that fails.
4. It took the silence for a slow link, and so doubled the deadline of a signature that could not even leave. A node that is down no longer counts for that.
5. It asked the silent primary first for the proof.
6. A transaction's part at a sound shard got `conflict`, and with it a later deadline, before the other shard's silence was noticed: 24 s. In both clients a conflict now earns none until every part has had an answer.
7. Go tried both silent backups for 6 s each before it appealed: 25 s. It now leaves the second to the appeal, which gives it one second.

**An eighth cause, with bulks.** A Go client submitted 100,000 writes just after both backups had died. The primary refused them only as fast as it gave credit, about 10,000 a beat, and each got its deadline when it first left.
So the last were refused after 26 s, and 20,000 under a kept prefix after 26 to 28 s. A write that first leaves for a shard which is saying `no_quorum` now keeps the deadline that it was made with, as a repeat does.
Both then took 19 to 20.4 s on a busy machine. `TestABulkIsRefusedAsSoonAsOneWrite` has that, and `TestABulkThatKeptItsDeadlineIsSealedWhenTheQuorumReturns` the other side. The TypeScript publisher was not tried with such a bulk.

**Three more, in TypeScript.** Its test failed on a machine whose load was five times its cores, once after 18.5 s and 11 beats, and once after 39.7 s.
We blamed the budget for retries and the seals between beats. A trace of the attempts and statements showed other causes, and an idle registry has no such seals.
The proof can first be had 16.5 s after these calls begin. The primary and one backup were paused or killed, on real nodes.

| Cause | Fix | Before | After |
|---|---|--:|--:|
| A transaction's patience is renewed at its first failure. So it began a fourth handshake of 4 s with the paused primary, just before its patience ended | Once its deadline has passed, it makes no attempt at that primary that would outlast its patience. It still goes at once to another | 20.5 to 20.6 s, three runs | 17.1 s, two runs |
| A statement that was asked for late was taken to show that the clock is ahead, so the next ones were asked for late too | That estimate falls at once, and rises slowly | The last came 0.6 to 0.7 s late | 0.02 s |
| A program that was busy for a second took the live node's handshake for slow. So the paused one did not count as down, and each attempt got a deadline of two spans | Handshakes are timed by how long the program has waited | 56.5 s, one run with a stall of 1.2 s at each probe | 17.4 s |

The same mistake refused writes as `no_root` or `unreachable` in a starved program. Now the seeds are asked before a statement counts as old, and a handshake, an inquiry or a search for a statement is late only once the program has waited for a second (`js/src/waiting.ts`).
The Go client was not changed. A live node that itself takes over a second for a handshake still looks like a slow link to TypeScript.

**What is left.** Beside those bulks, and with two of three nodes paused, the last of 1,000 transactions was refused after 26 to 30 s, in all four runs. Without the bulks, three runs stayed under 22 s.
A refusal needs 16 to 18 s of beats, so a busy machine has little to spare. With all three members paused, on a machine whose load was twice its cores, four of Go's calls took 20.0 s or more: three up to 20.3 s, and one transaction 24.8 s.
That one did not come back in 48 more, and its cause is not known.

**Options that were not built.** Taking back the deadline of a signature that never left would mend the fourth too, but a mistake there gives a false `refused`.
A failed handshake alone would be simpler evidence, but a full uplink fails handshakes as well. So in TypeScript another node must complete one within a second. Go's streams start with small strides, and it needs no such check.
