# A restart between an attestation and a repair could lose the cut's request ids
State: fixed
Kind: broken promise
Found by: reading [the fix for one seed in 5,000](../transactions.md), and then the simulation

**How it showed.** Two members attest a write while the third is down. One of the two loses power at the seal, comes back without its store, and is repaired from the other, which gives it no ids.
That other then loses its disk. A retry got `unknown` with `id_too_old`, well within its two minutes. The write was sealed, and was not applied twice.

**Cause.** A repair took the ids that its own replica had computed, but those were only in memory. The WAL had the batch without its outcomes or its place in the chain of ids.
And a repair asked its peers only once.

**Fix.** The WAL gets both as soon as they are known (`replica/outcomes.go`). A member goes on fetching [the ids that its disk lacks](../request-ids.md#ids-as-durable-state) until it has them or they expire.

**Tests.** `TestIDsOutliveARestartBeforeARepair` and `TestIDsThatARepairDidNotGetAreFetchedLater`, in the simulation. Both fail without the fix.

**Cost.** Format 5 has one more kind of WAL record. A batch in which a condition fails causes a second fsync, for which its attestation does not wait. After a start a node reads two minutes of ids in the background. Speed was not measured.
