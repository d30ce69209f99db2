# A dishonest primary could drop writes and transactions for as long as it led
State: open
Kind: security
Found by: reading the code

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looked like an idle one.

**Fix.** [Appeals](../appeals.md), first for plain writes, and then for transactions and writes that keep history.

**What is not fixed.** A dishonest primary can still [apply a write that it has called refused](refused-write-is-applied-later.md).

**Tests.** `TestAPrimaryThatCensorsIsReplaced`, `TestAPrimaryThatCensorsATransactionLosesTheShard` and `TestAPrimaryThatCensorsAWriteThatKeepsHistoryLosesTheShard`, in the simulation.

**A censor that ordered only the appeals kept its shard,** and slowed a client to one write in about 15 s. Backups now add up for how long writes have had to come through them, and complain after a minute.
[The failover rule](../succession.md) then moves the shard, and keeps it away for ten minutes. In `TestAPrimaryThatOrdersOnlyAppealsLosesTheShard` five kinds of censor lose it after 70 to 165 s. None did before.

**What that cost.** It needs format 5. A publisher who appeals without cause can now move an honest primary's shard, twice in ten minutes and within the registry's budget. Nobody can tell the two apart.

**What is open.** An appeal that comes within 8 s of its write does not count while other writes of its publisher are sealed, or impatient clients would unseat honest primaries. The clients appeal at once after
`forbidden` or `bad_input`, so a censor that gives those answers, and lets a few writes by, keeps its shard. One case of that test shows it. The likely cure is in the clients: once such an appeal is sealed, retry those answers as any other refusal.
A very wide transaction may also still not fit a backup's room for appeals.
