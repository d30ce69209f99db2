# After faults, a backlog of transactions took about 30 s to drain
State: not reproduced
Kind: broken promise
Found by: a run under faults

**What was seen.** In a registry with few or small pages, a backlog of transactions took about 30 s to drain once the faults had ended. Some were refused meanwhile, though they had only new keys.

That run was not repeated. Two things that would cause it have since been shown in the simulation, and fixed: [a stall cut the nodes' budgets](../transactions.md#a-stall-is-not-an-overload) for about 15 epochs,
and [plain writes slowed all transactions](plain-writes-slow-all-transactions.md).
So has a third: with a backlog, [shards offered different transactions](transactions-collapse-at-full-size.md).
