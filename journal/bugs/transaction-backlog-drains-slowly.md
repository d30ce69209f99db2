# After faults, a backlog of transactions took about 30 s to drain
State: not reproduced
Kind: broken promise
Found by: a run under faults

**What was seen.** In a registry with few or small pages, a backlog of transactions took about 30 s to drain once the faults had ended. Some were refused meanwhile, though they had only new keys.

That run was not repeated. Two things that would cause it have since been shown in the simulation, and fixed: [a stall cut the nodes' budgets](../transactions.md#a-stall-is-not-an-overload) for about 15 epochs,
and [plain writes slowed all transactions](plain-writes-slow-all-transactions.md).
So has a third: with a backlog, [shards offered different transactions](transactions-collapse-at-full-size.md).

The leader now logs what becomes of each epoch's transactions, at the level `debug`. After a power cut on 24 dense nodes, with 342 a second, it showed 900 incomplete ones 27 s after the start, and under 120 after 43 s.
Until then up to half of the nodes were late with their rounds, as they were still starting. That backlog ended with its cause, so it is not this bug. [Full links](full-links-stop-transactions.md) do keep one up, for as long as the load lasts.
