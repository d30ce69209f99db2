# With witnesses that take 9 s, a Go client's first read can time out
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for relays that share slow witnesses

**How it showed.** Two witnesses answered in about 9 s, of the 10 s that [the manual](../../docs/monitoring.md#witnesses) gives them. 19 of 20 `get` commands and 13 of 20 TypeScript reads failed after 30 s.
In three other runs all commands passed, in up to 26 s. When each relay was made to win one witness, 38 of 60 failed, and 6 of 60 with witnesses of 2 and 9 s.

**Cause.** There were two. Relays that [prefer sizes with many factors of two](second-relay-fails-slow-witnesses.md) meet the more seldom the slower their witnesses are.
And a new Go client waited for witnesses twice: for a first root, and then for the later root of its answer.

**What is fixed.** The first root of each 10 s, by the sealers' time, is a milestone, which every relay offers to every witness. A slow witness gets no other checkpoint that would make it late for that, and a fast one still gets all.
One whose last cosignature took over 10 s skips an old milestone. When each relay was made to win one witness, 0 of 120 commands failed, and 29 of 120 without milestones.

A new client no longer waits for the cosignatures of its first root. That root only sets the least epoch of its reads, for 30 s, and its log begins with whatever the relays have already.
So every kind of read waits once, for its answer, and one fetch still serves a crowd of first reads. That was not timed with real witnesses.

**Attempts that failed.** Fetching no first root halved the wait, but [let old values pass](witnessed-first-read-is-stale.md) and [failed crowds of reads](first-reads-queue-at-divided-relays.md).
With milestones only while a relay is overtaken, 10 of those 120 commands failed.

**Tests.** `TestAnyFirstReadWaitsForWitnessesOnce`, `TestAFirstReadOutlastsTheSlowestWitness`, `TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint` and `TestALateWitnessSkipsAnOldMilestone`.

**Cost.** A slow witness may idle until the next milestone, or for up to 14 s after the last root if sealing stops.
