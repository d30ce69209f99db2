# A crowd's hedges fill the cores, and its reads stall for seconds
State: fixed
Kind: broken promise
Found by: a comparison with 3a833e14, in which six rounds of twelve missed the limit on reads
Test: `TestABusyBackupLeavesOnlyDearHedgesToThePrimary`, `TestBackupsMayRefuseAnEarlyHedgeButNotASilentPrimarysRead`

**How it showed.** With hundreds of clients, on cores that had been half idle, the slowest 1% of reads took 0.1 to 9 s, and acknowledgements 3 s or more.

**Cause.** Each client has its own allowance of hedges, and its own opinion of which node stalls. After a seal a crowd sent most of its reads to backups, where each costs up to ten times as much. That filled the cores, and made the next reads slow too.

**Fix.** The Go client marks a read that can still go back to the primary. A backup whose last such reads had to wait for a core refuses the next ones for a while. [The journal](../stray-reads.md) has the runs.

**Cost.** If a primary stalls while its backups' cores are busy, a read may wait 0.4 s for it, where a backup would have answered. Earlier clients, and reads that travel in a batch, carry no mark.
The TypeScript client sends none either.

**What is left.** [Rounds still miss the limit](reads-miss-their-limit.md), for other reasons.
