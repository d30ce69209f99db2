# `get --keys-from` with `--node` overloads a small idle node by itself, and fails
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** One command asked an idle node with `--memory 256MiB` for 8,000 records of 4 KB. About every second run exited with 4: `overloaded`, `too many large replies are in progress`.
With 128 MiB, 1,500 such records were enough, and 4,000 failed every time, in 0.2 s. [The protocol](../../docs/protocol.md#overload) says that a read waits up to a second for a turn before it is refused.
So an operator cannot check what one replica holds. Without `--node` the same reads pass.

**Cause.** `GetMany` (`client/many.go`) sends 32 requests of 128 keys at a time. Their replies pass the node's `allowance` (`node/api`), a sixteenth of its budget, for which nobody queues.
With `FromNode` each request is made once, so one refusal ends the whole call.

**Fix.** One of a call's requests that is refused as `overloaded` is put again with none of the others beside it. Only a refusal of that ends the call.
The TypeScript client has four requests under way, and already asks again.

**Test.** `TestGetManyDoesNotFailForItsOwnLoad`, and the tester's script.

**Cost.** The refused requests go one at a time. A call to nodes that others overload fails one request later.
