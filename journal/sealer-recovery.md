# A sealer that comes back

This is the design of the first three releases. [Keepers](keepers.md) and [foundings](founding.md) have replaced all of it but the root log.

Raft assumes that a disk remembers. The design study showed a restored member and a lagging one electing a leader
and dropping a committed write. No process can tell an old disk from an honest restart, so R14 treats every start as
one: the sealer takes a new boot id, polls its peers, and stays silent until enough have recorded it.

## Boot ids need an order

The design has random ids, and messages that carry those their sender knows. That set grows with every restart.
Here a boot is a count and a random id, and each sealer keeps only the highest for each peer. A sealer with an old
disk starts too low, sees the higher count in the first reply, and takes the next one. The quorums of any two
admitted boots overlap, so it cannot miss it.

The price is that a dead boot's late poll can outrank the living one. The living one then takes a new boot without
exiting. It exits the fourth time, which only a living twin explains.

## An empty disk keeps its seat

The design has an empty sealer join under a new raft id, as a learner. That takes three changes of membership, each
of which a crash can interrupt. But an empty disk is only the oldest of old disks, and the poll already covers those.
So it keeps its id, polls like any other, and acts as a learner by its own rule: it neither votes nor campaigns until
it has stored an entry of the present leader. The mark is on its disk. Both ways need the same peers to be up: both
others of three, or three of the other four.

A learner does answer polls. If it did not, a power cut that also emptied one disk of three would leave the other two
waiting for it, and it for a leader. Two empty disks of three elect nobody, and that needs an operator.

The same reasoning makes damage simple. The log is read up to its first bad record, and what is left is an old disk.
If a crash cannot explain the break, the sealer is also a learner.

## The floor must be able to fall

The furthest position that a poll returns may be an uncommitted entry on a sealer that then dies. A sealer that held
to it would never vote. Any quorum's furthest position is safe, so it polls again while there is no leader, and uses
the lowest such. Answers give a log's own end and never its floor; otherwise the sealers would hand a dead floor to
each other for ever.

## A restart costs an election

A leader that learns of a new boot must forget what the old one acknowledged, so it stands down. It campaigns on its
next tick, and followers do not hold their loyalty against the leader itself. In simulation, restarting each follower
just before a seal left the longest root gap at 2.00 s.

One wrong guess was caught by rereading. A sealer was to count as caught up on applying an entry of a later term than
it had adopted. But the election that its own poll causes can finish before it is admitted; it then adopts the new
leader's term, and would wait for ever. The test is now an entry of the present leader's term.

## When most disks are old

Then only the nodes know. A node shows its newest signed root to each new home. After a start the leader listens for
an epoch before it seals (ten seconds with the override), seals nothing while a good root lies beyond its log, and
exits after ten seconds of that. Committing the evidence to the log was the other option. It would have been exact,
but the entry would stop every later start too, and could overwrite a newer disk that came back.

This protects only if some node with the newer root reports within that wait. A later one shows two roots for one
epoch, which also stops the sealer that sees it.

## The root log

A sealer may have applied an epoch that the others skipped by snapshot, so that no majority has signed it. One
mechanism covers this and wipes: a sealer fetches any root that it lacks, accepts it if it continues its own log under
at least one sealer's signature, and adds its own. A sealer reports ready only after this has found nothing more to
fetch, so that an operator who replaces disks in turn does not lose the past.

## Can the tests fail?

Each clause was removed in turn.

| Removed | Caught by |
|---|---|
| The full quorum for admission | `TestForgetfulAndLaggingSealersElectNobody`, `TestColdStartNeedsAllButOneOfFive` |
| The floor | `TestForgetfulAndLaggingSealersElectNobody` |
| Polling again | `TestFloorFallsWhenItsHolderDies` |
| Standing down at a new boot | `TestForgottenAcknowledgementIsNotCounted`, `TestRandomFaults` |
| Dropping messages that lack a boot | `TestRandomFaults` |
| The learner's silence | `TestTwoEmptyDisksNeedTheOverride` |
| The nodes' roots | `TestSealersStopWhenANodeShowsARootTheyLack` |
| The fsync | `TestOneSealerSuffices`, `TestColdStartWithOneEmptyDisk` |
| The adopted term, with its vote spent | nothing at first; `TestVotesAfterAStart` was written for it |

`go test ./internal/sealer -run RandomFaults -seeds 400` passes. Each seed has 60 random steps of kills, wipes,
restores, pauses, hung disks, one-way partitions and healing, with the nodes' roots withheld so that only the
sealers' own rules protect them. At most one disk is forgetful at a time, which is all that R14 promises.

## When every disk is old

v0.1.0 listened to nodes for one epoch after a start. Sealers that were all restored, and started 25 s before the nodes,
signed epochs 6 to 10 a second time. No wait is long enough, so the leader now calls a roll (`rollcall.go`).

The first idea was a flag for "cold start", set when no sealer had kept running. It misses a sealer that kept running
but was cut off, and is as far behind as the old disks of the other two (`TestLaggingSealerDoesNotVouchForOldDisks`).
So the roll is called after *any* sealer's start. A majority of sealers that have been up to date since their own
starts, and know no later epoch, settle it in one round trip: every root that was shown has the signature of one of
them. A rolling restart therefore waits for no node. Otherwise most of the nodes must each show a root that the log has.
A node without a root does not count, since it may have been wiped, unless all have answered or nothing was ever sealed.

Until then the leader proposes nothing, not even a node's boot. When only seals waited, the nodes would register with the
old log, and then ignore the true sealers' lower count of their boots. So the root now travels in `Hello`.

It cannot be made airtight. If the nodes that answer are as old as the sealers, as when a whole site is restored from one
snapshot, or if the last roots reached only the nodes that stay silent, those epochs are signed again.
