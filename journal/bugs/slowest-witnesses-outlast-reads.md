# With two relays and witnesses that take 9 s, most witnessed reads fail
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for relays that share slow witnesses

**How it showed.** Two witnesses answered in about 9 s, of the 10 s that [the manual](../../docs/monitoring.md#witnesses) gives them. 19 of 20 `get` commands and 13 of 20 TypeScript reads failed after 30 s.
In three other runs all commands passed, in up to 26 s. When each relay was made to win one witness, 38 of 60 failed, and 6 of 60 with witnesses of 2 and 9 s.

**Cause.** There were two. Relays that [prefer sizes with many factors of two](second-relay-fails-slow-witnesses.md) meet the more seldom the slower their witnesses are.
And a new Go client waited for witnesses twice: for a first root, and then for the later root of its answer.

**Fix.** The first root of each 10 s, by the sealers' time, is a milestone, which every relay offers to every witness. A slow witness gets no other checkpoint that would make it late for that, and a fast one still gets all.
A client goes through each relay's checkpoints in order until their cosignatures add up. A Go read that requires witnesses fetches no first root.

**Tests.** `TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint`, which now has all pairs of speeds from 0.1 to 9.9 s, `TestAClientThatPoolsGetsTheOldestCheckpoint`, `TestAFirstReadWaitsOnceForWitnesses`,
and `TestRelaysAreSearchedForACheckpointThatAllHave`, also in TypeScript. With the real programs none of those reads now fails, and the slowest took 19 s. With witnesses of 1 and 7 s the median `get` fell from 21 to 12 s.

**What is left.** A witness of 9 s that once overruns its 10 s gives nothing for about 29 s, since the relay must ask it for its size first. Then 4 of 40 commands failed, where 16 had.

**Cost.** A slow witness may idle until the next milestone, or for up to 14 s after the last root if sealing stops. With witnesses of 0.05, 5 and 9 s, of which two were needed, the median TypeScript read took 9 to 12 s in three runs, and 9 s in one before.
