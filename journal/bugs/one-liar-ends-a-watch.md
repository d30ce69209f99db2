# One lying node kept a watch from resuming past the window
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

A read returned its most telling failure, so one bad proof outranked the honest nodes' true `outside_window`. One false refusal could hide theirs in the same way.
A read's error is now the failure that most nodes had (`client/failures.go`). In a tie a refusal goes before a bad proof, which `OnBadAnswer` still hears of.

Tests: `TestOneNodeDoesNotChooseAReadsError`, `TestAWatchCatchesUpBesideALiarAndAsksForValuesTogether`. The tester's script ran the watch until an epoch that had left the window, which is now refused. Until a later one, it shows the bug before the fix and passes after it, as does its control.
Cost: a command exits with 4, not 5, if as many nodes refuse as lie.
