# With witnesses that take 9 s, a Go client's first read can time out
State: open
Kind: broken promise
Found by: an independent tester of the fix for relays that share slow witnesses

**How it showed.** Two witnesses answered in about 9 s, of the 10 s that [the manual](../../docs/monitoring.md#witnesses) gives them. 19 of 20 `get` commands and 13 of 20 TypeScript reads failed after 30 s.
In three other runs all commands passed, in up to 26 s. When each relay was made to win one witness, 38 of 60 failed, and 6 of 60 with witnesses of 2 and 9 s.

**Cause.** There were two. Relays that [prefer sizes with many factors of two](second-relay-fails-slow-witnesses.md) meet the more seldom the slower their witnesses are.
And a new Go client waited for witnesses twice: for a first root, and then for the later root of its answer.

**What is fixed.** The first root of each 10 s, by the sealers' time, is a milestone, which every relay offers to every witness. A slow witness gets no other checkpoint that would make it late for that, and a fast one still gets all.
One whose last cosignature took over 10 s skips an old milestone. When each relay was made to win one witness, 0 of 120 commands failed, and 29 of 120 without milestones.

A client's first `Get` now asks for its key while the first root waits, so it waits once unless an epoch falls between the two requests (`TestAFirstGetWaitsForWitnessesOnce`). That was not timed with real witnesses.

**What is left.** The second wait of other reads. Those commands took up to 26 s, so a small delay fails them. A relay that has just started may offer a milestone late, and a witness of 9 s catches up by only a second each time.
In the minute after a single relay's start, up to 12 of 20 commands failed, though in most runs none did. Without milestones none did, unless the machine was overloaded.
If a witness once overruns its 10 s, 15 of 40 fail, and 16 to 20 without milestones.

**Attempts that failed.** Fetching no first root halved the wait, but [let old values pass](witnessed-first-read-is-stale.md) and [failed crowds of reads](first-reads-queue-at-divided-relays.md).
With milestones only while a relay is overtaken, 10 of those 120 commands failed.

**Tests.** `TestAFirstReadOutlastsTheSlowestWitness` is expected to fail. `TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint` and `TestALateWitnessSkipsAnOldMilestone` show what is fixed.

**Cost.** A slow witness may idle until the next milestone, or for up to 14 s after the last root if sealing stops.
