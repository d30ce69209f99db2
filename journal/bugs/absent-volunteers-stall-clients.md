# Volunteers who cannot be dialled make some reads and writes late
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownSilentNodesWithoutShardsDelayNoRead`

**How it shows.** Four machines run a registry, and 200 volunteers join from addresses that drop all packets. They never hold a shard. Nothing fails, but in 2 runs of 2 these calls of the Go client were late:

| Call | Took |
|---|---|
| `Put`, after 11 s without one | Now and then 3.2 to 4 s, in place of 1 s |
| `GetMany` of two keys | 2 s in one call of twelve, in place of 20 ms |
| `RootAt` | Always 2 to 6 s |

Plain `get` and a busy publisher were not affected. It lasts until the operator removes each such node.

**Cause.** `/v1/map` lists every node that has joined. `Router.AnyNodes` draws six of them at random and puts the seeds after those, and a read waits for at most six at a time. Statements and roots are fetched that way. `Client.canvassEpoch` also waits for most of four random nodes.

**What would fix it.** Both clients could draw only among the nodes that some route names. Idle nodes would then serve no roots, and a volunteer that has gone with its shards would still be drawn until it is replaced. It was not tried.
