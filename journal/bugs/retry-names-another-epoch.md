# A retried transaction named another epoch for its failed condition
State: fixed
Kind: wrong answer
Found by: a model that tested the real system against its promises

**How it showed.** Under faults, one id got `condition_failed` as of epoch 37, and on a retry as of epoch 98.

**Cause.** Each shard records only its own failure. A transaction with conditions in two shards can fail in both, in different epochs, and the first part to answer spoke for all.

**Fix.** The first epoch counts. Once a part has failed, the Go and TypeScript clients hear out each other part that has a condition and may have reached its shard. They now do that [by proofs](../proven-writes.md).
A failure that is recorded after that has a later epoch. They wait for nothing if the failure is in the first epoch that the id allows, or if all conditions are in one shard.

The sealers could instead record each failure for an id's life. At 10,000 a second that is over a million entries in the ledger, so it was not built.

**Tests.** "a retry finds an earlier failure" in `testdata/faults/writes.json`, which both clients run.

**Cost.** Only for failed transactions with conditions in several shards. The answer waits for the slowest of those, which by the rules is up to four epochs on a late retry. If one of them may have had its part and stays down,
the call ends `unknown`, where it was `refused`. No format changed. Speed was not measured.
