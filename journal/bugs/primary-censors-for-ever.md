# A dishonest primary could drop writes and transactions for as long as it led
State: fixed
Kind: security
Found by: reading the code

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looked like an idle one.

**Fix.** [Appeals](../appeals.md), first for plain writes, and then for transactions and writes that keep history.

**Tests.** `TestAPrimaryThatCensorsIsReplaced`, `TestAPrimaryThatCensorsATransactionLosesTheShard` and `TestAPrimaryThatCensorsAWriteThatKeepsHistoryLosesTheShard`, in the simulation.

**A censor that ordered only the appeals kept its shard,** and slowed a client to one write in about 15 s. Backups now add up for how long writes have had to come through them, and complain after a minute.
[The failover rule](../succession.md) then moves the shard, and keeps it away for ten minutes. In `TestAPrimaryThatOrdersOnlyAppealsLosesTheShard` five kinds of censor lose it after 70 to 165 s. None did before.

**What that cost.** It needs format 5. A publisher who appeals without cause can now move an honest primary's shard, twice in ten minutes and within the registry's budget. Nobody can tell the two apart.

**A censor that said `forbidden` or `bad_input`, and let a few writes by, still kept its shard.** The clients took those answers as final, and so appealed at once.
An appeal that comes within 8 s of its write does not count while other writes of its publisher are sealed, or impatient clients would unseat honest primaries.
Both clients now retry those answers as any other refusal while one is being appealed, and for a minute after backups have not upheld one. So their next appeal comes late enough to count.
A client that lives for one write still appeals at once, and has it sealed.
A primary that falsely calls a write decided brings no appeal. A proof at that epoch shows such a lie, as the [threat model](../../docs/threat-model.md#dishonest-replicas) says.

**Its tests.** `TestObjectionsAreFinalOnlyWhileBackupsUpholdThem`, `TestNoObjectionIsFinalWhileOneIsBeingAppealed`, and their twin in `js/test/outcomes.test.js`. One case of the simulation's test shows that such a client unseats that censor.

**Its cost.** A true `forbidden` that comes while another is being appealed is sent again until the backups have answered. If one of them stays silent, such refusals take the client's patience for a minute. That was not measured.
