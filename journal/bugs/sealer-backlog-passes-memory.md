# While sealing stalled, attestations took sealers far past their budget
State: fixed
Kind: broken promise
Found by: a developer (a model), in [a long run at the least budgets](../least-budgets.md)

**How it showed.** With 8,192 shards on too few cores, roots stopped for minutes. Sealers with 208 MiB, the least that they accepted, reached 333 to 402.

**Causes.** In one heap of 323 MB, 168 were decoded messages, nearly all attestations.

- The pool kept up to 32 for each member of each shard, and each kept its whole report in memory.
- Each of the outbox's two queues took 262,144, whatever the budget. So did each peer's queue take 32 MiB.
- A past epoch that was read from the disk kept both of its files in memory.

**Fix.** The pool, those two queues and each peer's get a sixteenth of the memory. The pool has that beyond six attestations for each shard. A full pool keeps taking attestations, in place of the member's oldest. What is kept is copied.
The least budget counts 20 KiB for a shard in place of 16, so it is 256 MiB for 8,192. In the same stall, sealers with that budget peaked at 245 to 255.
A longer one took them [to 281, for other reasons](overload-passes-the-least-budget.md).

**Tests.** `TestAttestationsThatWaitKeepToTheBudget` and `TestAnOutboxKeepsToItsMemory`.

**Cost.** A small sealer that is behind drops reports, which nodes send again. A failover may then cost writes one more epoch. While the pool is full, a shard seals only when a backup is within two batches of its primary.
With the pool forced to be full, starved backups in the simulation sealed a fifth of what their links carry. The runs above still counted those six against the pool, so that may have deepened their stalls. Speed is otherwise not measured.
