# When two sealers return after one of them was replaced, the successor exits as a twin, and `serve` leaves it down
State: open
Kind: crash
Found by: an independent tester of the core, with recorded histories

**How it showed.** Two sealers of five were paused or cut off together, and one was replaced, as the manual allows. A second or two after they had returned, the
successor exited with 4 and "another process is running as this sealer". Under load that ended 2 of 15 such replacements. If the successor leads, it ends about half.

**Cause.** A boot is known by its seat, and not by its tenure (`learnBoots` in `sealer/consensus/admission.go`). The sealer that missed the replacement still admits the retired one,
and tells it the successor's boot. The retired one outranks that, and word goes back the same way. Each turn makes the leader stand down, which keeps the
log from the sealer that is behind. Only a process that was admitted counts its takeovers, so it is the successor that reaches `maxTakeovers`.
The retired one runs on meanwhile, since `operator.Expelled` believes the first sealer that answers, even one that is behind.

**Test.** The tester's script, among the known issues.
