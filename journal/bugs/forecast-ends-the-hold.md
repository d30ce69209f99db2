# A node that was short of disk or memory ended the hold, and an only archive lost those epochs
State: fixed
Kind: lost data
Found by: reading the journal
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`, `TestNoTroubleOfOneMachineEndsAHold`, `TestSealersEndAHoldOnlyIfItWouldStopTheirLog`, `TestNodesOnFullDisksRefusePutsAndNameTheHold`

**How it showed.** The hold is promised for an hour. It ended once it took half of one machine's room, which is [under nine minutes](long-hold-fills-memory.md) for a busy node of 128 MiB. The tests demanded that.

**Cause.** Writes came first, by design. The leader forecast from each machine's figures when the hold would be in their way, and that forecast had been wrong five times.

**Fix.** The forecast is deleted, and [a node without room refuses puts](../who-ends-the-hold.md#no-forecast). The refusal, `status` and an alert name the archive, and the command that gives its epochs up.

**Cost.** An only archive that is down can stop puts for the rest of the hold.

**What is left.** Sealers still end a hold that would stop their log. A first copy, or a silent shard, that outlasts half of the hold still leaves epochs that lack shards.
Nodes cannot keep epochs without limit, and `retain --hold` moves that limit up to a day. A hold that lasts for as long as an archive makes headway would change the ledger's rules, and so its format.
