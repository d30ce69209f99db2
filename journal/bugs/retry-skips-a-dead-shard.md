# A retried transaction named a later epoch if one of its shards was out of reach
State: fixed
Kind: wrong answer
Found by: a tester (a model) that checked a record of clients' requests
Test: "a retry names no epoch while a shard shows nothing" in `testdata/faults/writes.json`.

**How it showed.** A transaction failed in one shard in epoch 6. With two members of that shard killed, its retry got `condition_failed` as of epoch 11, from its other shard.

**Cause.** The Go client [counts the attempts](retry-names-another-epoch.md) of which a shard may have recorded a failure. It added one when a part left, but took one off for every refusal, even of a part that never left.
That cancelled the count which stood for the earlier call.

**Fix.** Only an attempt that has left is taken off. The TypeScript client counts every attempt in and out, so it passed the same case unchanged.

**Cost.** Such a retry now waits for that shard, or ends `unknown`, as T9 says.
