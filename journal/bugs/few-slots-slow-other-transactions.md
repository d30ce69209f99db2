# In shards of few slots, plain writes still slow the transactions that share no key with them
State: open
Kind: broken promise
Found by: a reader of changed tests
Test: `TestKnownPlainWritesDelayNoOtherTransactionInShardsOfFewSlots`

**How it shows.** This is what is left of [an earlier bug](plain-writes-slow-all-transactions.md), whose test went from 16 slots to 64 with its fix. With 16, in 200 seeds:

| The slowest transaction of new keys took | Seeds |
|---|--:|
| Two epochs, as without the plain writes | 2 |
| Three | 197 |
| Four | 1 |

In one seed a tenth of them took three, which is what the old test failed on.

**Cause.** [Favoured parts get pages of their own](../favoured-pages.md) only while the shard has a free slot for each. Otherwise they share pages, and one that is dropped takes its neighbours along.

It needs more favoured parts on one page than the shard has free slots. The default is 1,024 slots. Real processes were not timed.
