# When two sealers return after one of them was replaced, the successor exits as a twin, and `serve` leaves it down
State: fixed
Kind: crash
Found by: an independent tester of the core, with recorded histories

**How it showed.** Two sealers of five were paused or cut off together, and one was replaced, as the manual allows. A second or two after they had returned, the
successor exited with 4 and "another process is running as this sealer". Under load that ended 2 of 15 such replacements. If the successor leads, it ends about half.

**Cause.** A boot is known by its seat, and not by its tenure (`learnBoots` in `sealer/consensus/admission.go`). The sealer that missed the replacement still admits the retired one,
and tells it the successor's boot. The retired one outranks that, and word goes back the same way. Each turn makes the leader stand down, which keeps the
log from the sealer that is behind. Only a process that was admitted counts its takeovers, so it is the successor that reaches `maxTakeovers`.
The retired one runs on meanwhile, since `operator.Expelled` believes the first sealer that answers, even one that is behind.

**Fix.** Each message of the log carries the seats' tenures (`hearLog` in `sealer/amend.go`). If one side has both a later tenure and a later boot for a seat, the message is dropped, and the other side is told the seats.
So a sealer hears of a successor's boot only once it refuses the retired one, which never has that boot to outrank. If the retired one restarted meanwhile, its last boot costs the successor one takeover.

The change only drops messages, which raft and R14 must bear anyway. No rule of votes, boots or signatures is touched, so it cannot give an epoch a second root.

The first version did so whenever the tenures differed, and 3 of 300 seeded reseatings with a power cut stalled. The leader lost power when it alone knew of the commit. The retired
sealer had been told and had gone, so the third could commit nothing, and nobody welcomed the newcomer. Hence the seats now spread only once the successor has a boot.

Ordering boots by tenure was the other way. A tenure also rises with a new address, so a sealer on an old folder could then not outrank its own earlier boot. Sending the whole seats with each heartbeat would cost about a hundred bytes for each.

**Test.** `TestARetiredSealerDoesNotEndItsSuccessor`, which failed in five of six seeds without the fix.

**Cost.** Protocol: a new field in `Consensus`, empty until a seat changes.
