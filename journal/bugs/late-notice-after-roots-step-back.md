# A node that was paused as the roots' time stepped back takes writes of an expired credential, and they are sealed
State: fixed
Kind: security
Found by: an independent tester of the registry's time

**How it showed.** The sealers' clocks were a minute fast, and were set right. A node was paused just before the next root, and two sealers of three were killed just after it. A credential expired.
The node went on after 4 s, and got writes 2 s after the expiry. Once the sealers were started, those to its shards were answered `sealed`, and proven present. It showed in two runs of three.

**Cause.** A root that is dated before the last makes `Publish` (`node/reads/publish.go`) drop all earlier estimates of the time. If its notice waited in a socket, the node's time is early by the wait.
This is what the fix for [late notices](late-notice-admits-expired-credential.md) left undone.

A late first notice after a node's start also lets an expired credential through the handshake. In three such runs the writes ended as `no_quorum` or `not_primary`.

**Fix.** This was the third bug of one mechanism, which guessed from the roots' dates whether a notice was late or the time had stepped. A node cannot tell those apart, so the mechanism was replaced.
Each report carries the node's uptime. The sealer adds how long it has had that, and returns the sum in the notice, which must have left after it. So every notice bounds the time on both sides, the first after a start too.
A node keeps its clock while that is within the bounds, and otherwise takes the later bound. The periods and the rule about roots that step back are gone.

**Cost.** About seven bytes in each report and notice. If a sealer reads a report late, and the node's clock has to be set just then, it is late by that wait until the next notice. That refuses a credential early, and admits none.
A sealer that has never known the time sends no bound, and cannot set a node's clock back.

**Tests.** `TestRegistryTimeFollowsNoticesButNotTheirDelays` and `TestANoticeBoundsItsOwnDelay`. The tester's script ran once on each build. The paused node gave a root age of 0 s before the fix and 4 s after it, as the others did. No write was sealed in either run.
