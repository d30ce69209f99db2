# A leading sealer that wakes from a pause, in which a sealer got a new address, can make another process exit
State: open
Kind: crash
Found by: an independent tester of sealers

**How it showed.** Five machines, of which one had been moved before. The leading sealer was paused, and another machine was moved with `readdress`. When the sealer woke, 7 of the 10 processes
logged `the seats that this process was told of were not the leading sealer's`, wrote the old address into their folders, and exited: all but itself and those of the moved machine.
`serve` started them again and the registry recovered, but once a `put` was refused. It happened at about every second waking. One paused sealer should cost about a second.

**Cause.** It came with [the leader's corrections](retired-sealer-captures-first-folder.md). At waking, the timer of `introduceSealers` (`app/daemon/introduce.go`) is overdue. If it runs before the loop does,
`strangers` reads a state in which this sealer still leads and every node is long silent, and signs its old seats as `Leading`. `gate.meet` takes that as decisive if the chain of successions is whole.
A new address raises a tenure but adds no succession, and an introduction has no term or position in the log, so the newer seat is overruled as a lie.

**A partial fix.** A sealer visits only those that it has missed at two passes in a row. By the pass after its waking it has stepped down. Asking the log to confirm the leader first would not do,
since a leader must also visit during a roll call, when it commits nothing.

**What is left.** The tester then saw one process exit in 2 of 60 wakings. Probably the leader had missed it once before the pause. The cause stays: an introduction does not say how new it is.
It could name its epoch, and overrule nothing for a process that has a later root. That has not been tried.

**Test.** `TestOnlyThoseThatTwoPassesInARowMissAreVisited`, and the tester's script among the known issues. That shows the bug only at times.

**Cost.** The first visit to a process comes one pass later, which is 6 s by default.
