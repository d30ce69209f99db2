# A leading sealer that wakes from a pause, in which a sealer got a new address, can make another process exit
State: fixed
Kind: crash
Found by: an independent tester of sealers

**How it showed.** Five machines, of which one had been moved before. The leading sealer was paused, and another machine was moved with `readdress`. When the sealer woke, 7 of the 10 processes
logged `the seats that this process was told of were not the leading sealer's`, wrote the old address into their folders, and exited: all but itself and those of the moved machine.
`serve` started them again and the registry recovered, but once a `put` was refused. It happened at about every second waking. One paused sealer should cost about a second.

**Cause.** It came with [the leader's corrections](retired-sealer-captures-first-folder.md). At waking, the timer of `introduceSealers` (`app/daemon/introduce.go`) is overdue. If it runs before the loop does,
`strangers` reads a state in which this sealer still leads and every node is long silent, and signs its old seats as `Leading`. `gate.meet` takes that as decisive if the chain of successions is whole.
A new address raises a tenure but adds no succession, and an introduction has no term or position in the log, so the newer seat is overruled as a lie.

**A partial fix** had a sealer visit only those that it had missed at two passes in a row. One process still exited in 2 of 60 wakings: one that the leader had missed before the pause.
With a machine that is down before the pause and starts during it, that showed at the first waking, in both of two runs.

**Fix.** No word overrules a later one, whoever leads ([the rule](misled-sealer-misleads-the-leaderless.md)). The woken sealer's seats have a lower tenure, and are ignored. `Leading` and the two passes are gone.

**Test.** `TestTrueWordsInAnyOrderLeaveTheLatest`. On the real programs, with that machine down before each pause, no process exited in 8 wakings.

**Cost.** None. The first visit comes 6 s sooner again.
