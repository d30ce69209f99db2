# Promises that changed since b9282241, and text that disagreed

A reviewer (a model) compared the manual of bcc03b26 with that of b9282241, and with itself. A promise that was weakened after a failing run is restored, and its failure is a bug.
One that changed with the design stays changed.

## Promises that became weaker

| Promise | Verdict |
|---|---|
| Roots need only most sealers. A first start needs half of the nodes. `--trust-disk` goes on without a log | These are the price of [keepers](keepers.md), which keep an epoch from getting two roots. That a restart beside a dead machine needed an operator is [a bug](bugs/restart-waits-for-a-dead-machines-node.md) |
| After failed reads a start waits 10 s | Restored: one bad sector costs 5 s. Four minutes are waited only when most reads fail, or while all replicas serve |
| The window is provable across restarts | It is, but a starting or very busy node refuses old epochs for a while. That costs time and no answer, and [lets writes recover](recovery-under-load.md). Scarce epochs are now [copied](../docs/copies.md) |
| A restarted replica asks the sealers | A peer's notice is signed by a sealer, so the commitment is checked as before. That [lets reads go on](reads-without-sealers.md) without sealers |
| Each replica computes each batch | Changed by [aids](aids.md). The two dishonest replicas that could harm the third could already forge the shard |
| A write's failure is reported within 30 s | Changed by [appeals](appeals.md), which take up to 24 s more and get a censored write sealed |
| Six figures about slow backups, page reads and room | They described mechanisms, and the manual links to those. "A faulty primary is replaced at once" is [back](../docs/failover.md) |
| Six sentences that left the manual | `ready`'s conditions are [back](../docs/copies.md). `join --help` and `verify-export --help` have theirs. A watch that stops short of the last root without sealers is [a bug](bugs/last-epochs-need-a-sealer.md). `TestAFullDiskGivesUpAFolderOnlyIfOthersHoldItsShardsAndPins` covers a full node. One flipped bit was never mended alone in a value over 128 KiB |
| Deleted values go with the window, and no machine has other shards' records | Both hold for nodes. An archive or a kept prefix is the operator's choice, and the README says what an archive keeps |

## Text that disagreed

| About | What was done |
|---|---|
| Lost writes and two roots, against the unconditional promises | The promises stand. Each case within the [threat model](../docs/threat-model.md) is a bug |
| Hot shards and copies that delay writes; writes over 3 s with no fault; `--at` after clocks step back | The promises stand, and each has a file in [bugs](bugs) |
| An overloaded primary taken for a censor | Fixed by [the rule for failovers](succession.md) |
| Whether every open bug is listed and tested | A test now checks that |
| Use of the C library after a fork | The child's calls are refused, and both texts say so |
| Roots beside dead nodes, how many keepers stop them, and interim seals | The README and the threat model are corrected |
| An archive that holds everything | The README says so |
| The full size "within the service limits" | That was an earlier release, and the page says so |
| Reads that never move back | That is so for each key, and `MaxRootAge` bounds the rest |
| A bulk delete and a record that was written again with the same value | It goes, as if the delete came after that write. The manual now says "another value" |
| `overloaded` under a kept prefix, `outside_window` in a gap, and a full disk | Each text now has the exception |
| All sealers on old or empty disks | The page on faults promises nothing once every copy is destroyed, and says so first |
| "No tree to rebuild" | There is none over the shards or the registry. Each page has a small one, as the page on commitments says |
