# One TypeScript client's calls of `get` for large values overload an idle cluster, and fail
State: open
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** 300 calls at once, for values of 1 MB, on three idle nodes of 1 GiB: 16 and 66 failed, with `overloaded` and with connections that the nodes had closed. With nodes of 128 MiB, 217 failed,
and 13 of 2,000 calls for 100 KB. Four at a time all passed, and were as quick. [The like was fixed](many-keys-overload-an-idle-node.md) for Go's `GetMany`.

**Cause.** `Turns` (`js/src/turns.ts`) lets 512 reads go at once, and narrows only for a `SlowReplyError`. They ask for JSON, for which a node counts 16 times the proof's size (`sendJSON`). Six rounds of `Nodes.ask` end before the client's own load does.

**Test.** The tester's script, among the known issues. In the control the program keeps four reads under way.
