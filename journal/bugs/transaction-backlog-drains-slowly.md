# After faults, a backlog of transactions took about 30 s to drain
State: not reproduced
Kind: broken promise
Found by: a run under faults

**What was seen.** In a registry with few or small pages, a backlog of transactions took about 30 s to drain once the faults had ended. Some were refused meanwhile, though they had only new keys.

Nobody has tried to repeat it, and no test was written. The cause may be the one by which [plain writes slow all transactions](plain-writes-slow-all-transactions.md), but that is a guess.
