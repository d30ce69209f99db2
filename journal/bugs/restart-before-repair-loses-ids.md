# A restart between an attestation and a repair can lose the cut's request ids
State: open
Kind: broken promise
Found by: reading [the fix for one seed in 5,000](../transactions.md), and then the simulation

**How it showed.** Two members attest a write while the third is down. One of the two loses power at the seal, comes back without its store, and is repaired from the other, which gives it no ids.
That other then loses its disk. A retry gets `unknown` with `id_too_old`, well within its two minutes. The write is sealed, and is not applied twice. If the peer gives its ids, the retry gets `sealed`.

**Cause, by reading.** A repair takes the ids that its own replica had computed, but those are only in memory. The WAL has the batch without its outcomes.

**Test.** `TestIDsOutliveARestartBeforeARepair`, in the simulation. It drops the peer's replies with ids, in place of failing the reads of its notes.
