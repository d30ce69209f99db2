# A dishonest primary can drop writes for as long as it leads
State: fixed
Kind: security
Found by: reading the code

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looked like an idle one.

**What is mended.** [Appeals](../appeals.md), first for plain writes, and then for transactions and writes that keep history.

**Tests.** `TestAPrimaryThatCensorsIsReplaced`, `TestAPrimaryThatCensorsATransactionLosesTheShard` and `TestAPrimaryThatCensorsAWriteThatKeepsHistoryLosesTheShard`, in the simulation.

**A censor that ordered only the appeals kept its shard,** and slowed a client to one write in about 15 s. Backups now add up for how long writes have had to come through them, and complain after a minute.
[The failover rule](../succession.md) then moves the shard, and keeps it away for ten minutes. In `TestAPrimaryThatOrdersOnlyAppealsLosesTheShard` nine kinds of censor lose it within three minutes. None did before.

**What that cost.** It needs format 5. A publisher who appeals without cause can now move an honest primary's shard, twice in ten minutes and within the registry's budget. Nobody can tell the two apart.

**A censor that said `forbidden` and let a few writes by kept its shard,** since its clients appealed at once, and early appeals were excused. So did one that dropped one writer of a busy key.
Now [one rule](../succession.md#which-appeals-count) says which appeals count. Three cases of that test failed without it.

**A primary that falsely answered `sealed`, `superseded` or `condition_failed` brought no appeal,** and kept its shard.
Of these ways only the second was tried at first:

| Way | Against it |
|---|---|
| Read each write back, or ask a backup about it | It adds a proof or a request to every write |
| Do that for one write a second | A censor of one key among a publisher's thousands is caught too seldom for its appeals to add up |
| A backup signs each cut's outcomes, and the primary sends each write's path to that signature | It would be whole, but needs a tree of ids, a new stream format, and shard members that the sealers sign for clients |

That one was tried in the Go client. Once a second it held back one decision, read the key at that epoch, and appealed if the proof disagreed. A condition or a `superseded` took a second read, at the epoch before.
Against a scripted censor of one key, it caught 30 of 30 lone writes, but none of 30 that each went with 99 others. On three honest nodes the check took 1 to 4 ms, or 4 to 17 ms for a value of 1 MB, which it fetched back whole.
It was not kept. It puts a read into every rare write, which waits up to a second where reads fail or need witnesses, and it leaves the censor of a busy publisher in place.

**Fix.** [Every such answer now comes with a proof](../proven-outcomes.md), under the sealers' signature. A client takes one without for silence, and appeals.
A censor that hides its offers, and so lets through only appealed transactions, tells no such lie and [has a file of its own](primary-offers-only-appeals.md).

Test: `TestAWriteThatAPrimaryFalselyCallsDecidedIsAppealed`, `TestAPrimaryThatFalselyCallsWritesDecidedLosesTheShard` and `TestAWriteThatAPrimaryFalselyCallsSealedIsSealedThroughTheBackups`.
