# Sealers that return from first folders elect each other, and never take the last whole log if it comes late
State: open
Kind: hang
Found by: an independent tester of the core

**How it shows.** Four sealers of five lose their logs, and are sent their first folders. The fifth, whose disk is whole, starts after them; one second is enough.
No root came in 150 s with all five up. Each leader stops after 10 s with `the sealers have lost part of their history`, for which the manual says to bring back the newer disks.
`--trust-disk` changes nothing, though it promises a vote for the longest log once all have answered. Two sealers of three do the same if the third's `data/` is empty until its volume is mounted.
Nothing was lost, and no epoch was signed twice.

**Cause.** `admit` (`sealer/consensus/admission.go`) ends a learner's state if its log is the founding one and no answer so far is further. A quorum suffices for that, and a peer
without a log counts as one that has not moved on. It does so even if the sealer recalls earlier boots. The first election then gives the founding logs a later term than the whole one has.

Sealers that had first been started empty with `--trust-disk` used to wait for the fifth and recover. Since [a founding log may fill an empty one](trust-disk-hides-the-founding-log.md), they hang too.

**Meanwhile.** Start the sealer with the whole log first. Afterwards, stop all, delete `data/raft` on the others, and start those with `--trust-disk`.

**Test.** The script `commands/founding-logs-outvote-the-last-log`. In the control the fifth starts first.
