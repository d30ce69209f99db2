# Appeals against a primary that ignores a write

To its backups and the sealers, a censored shard looks like an idle one. In the simulation such a primary still led after 60 epochs.
Unseating it on a publisher's word would let any publisher unseat honest ones. So the backups deliver the write themselves, and complain only of what they have seen (R21).

| Choice | Taken | Rejected, and why |
|---|---|---|
| When a client appeals | When the write is about to fail, one write at a time | After two epochs. Every failover and overload would then bring appeals, and each turns a `refused` into an `unknown` if it is not decided |
| What it sends | The write itself | A probe that changes nothing, which would keep the refusal true. A censor could order the probes alone |
| How a backup tells an appeal from a stray write | A path of its own | The age of the id. A released client with an old map would have its writes passed on |
| Who answers | The backup, from its table of ids | The primary, on a retry. A censor could order the write and go on refusing it |
| The primary's time | Four epochs and 8 s, as for a batch to be sealed | Three epochs. A slow shard that survives today could then be taken for a censor's |
| What satisfies a backup | The write is in one of its batches | The write is sealed. A batch that is never sealed already brings a complaint |
| The penalty | No shard is handed back to it for an hour, while the same sealer leads | Calling it faulty. A primary whose disk alone is full refuses too, and has not lied |

None of the rejected ones was built. In the simulation the censor is now replaced, and the write sealed, within the appeal's 20 s.

An appeal also carries a write from a client that cannot reach an honest primary. It costs a refusal up to a second if a backup does not answer a handshake.

## What it does not end

- A censor can order just the appeals, and so slow a client to about one write in 15 s.
- Transactions, and writes under a prefix that keeps history, have no appeal. A part can be ordered and yet never be taken, for reasons that a backup cannot check.
- A refusal is [still the primary's word](bugs/primary-censors-for-ever.md).
