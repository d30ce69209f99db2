# One TypeScript client's calls of `get` for large values overloaded an idle cluster, and failed
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** 300 calls at once, for values of 1 MB, on three idle nodes of 1 GiB: 16 and 66 failed, with `overloaded` and with connections that the nodes had closed. With nodes of 128 MiB, 217 failed,
and 13 of 2,000 calls for 100 KB. Four at a time all passed, and were as quick. [The like was fixed](many-keys-overload-an-idle-node.md) for Go's `GetMany`.

**Cause.** `Turns` (`js/src/turns.ts`) lets 512 reads go at once, and narrows only for a `SlowReplyError`. They ask for JSON, for which a node counts 16 times the proof's size (`sendJSON`). Six rounds of `Nodes.ask` end before the client's own load does.

**Fix.** `Turns` admits only as many reads as make 4 MiB by the size of its last proofs, and at least four. Sizes are known only once a crowd has begun, so a read that fails in one that was too large is run once more.

**Options.** Narrowing at each `overloaded` would let a liar, or one shard that others overload, slow all of a client's reads. A proof's size cannot be forged.

**Cost.** While values are large, as few as four reads that wait for a silent node hold up the others until their timeout.

**Test.** "a crowd of reads of large values thins out until a node takes it" in `js/test/cluster.test.js`.
