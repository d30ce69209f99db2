# A node that was paused while sealing stopped takes writes of an expired credential, and they are sealed
State: fixed
Kind: security
Found by: an independent tester of the registry's time

**How it showed.** A node was paused just before a root, and two sealers of three were killed just after it. A credential expired. The node went on, got writes with that credential on new connections,
and 2 s later the sealers were started. The writes to its shards were answered `sealed`, and proven present. Every clock was right.
The node gave a `root_age_seconds` of 0 where the others gave 45, and `SealingStopped` goes by the least.

With a pause of 4 s the writes began 3 s after the expiry, and with one of 45 s, 44 s after it. Past 5 s it shows only if the node reads its socket before the connection's deadline fires.
It showed in 4 runs of 4 with the short pause, 2 of 9 with the longer, and none of 3 with one of 640 s.
The writes must come within 8 s of the pause's end, and the node must keep its primaries. With sealers that were paused, and not killed, they ended as `not_primary`.

**Cause.** `Publish` (`node/reads/publish.go`) takes a notice's `Age` as of now, though the notice may have waited in a socket. So `RegistryTime`, which had counted through the pause, steps back by its length,
and the handshake and `publishers.check` pass. The notice also renews `noticeAt`, so the node does not refuse with `no_quorum`. `Standing` goes by the newest root, which is from before the expiry.

The same follows if the sealer that is left has [its clock set back](sealers-clock-step-refuses-credentials.md) during the outage, and then sends the notice that the node had missed.

**Fix.** A delay can only make a notice's estimate of the time too early, so a node goes by the highest of the recent ones (`node/reads/clock.go`). An estimate counts for three to six epochs
in which notices keep coming. A pause counts as one epoch, and a backlog that is read at once as none. A root that is dated before the last drops all earlier estimates.

That bred two more bugs, and [was replaced](late-notice-after-roots-step-back.md).

**Not done.** The first notice after a node's start, or after roots have stepped back, has none to be compared with. If just that one is late, the node's time is early until the next.
A late notice still renews `noticeAt`, so the node takes valid writes for 8 s more before it says `no_quorum`.

**Test.** `TestRegistryTimeFollowsNoticesButNotTheirDelays`. The tester's script showed the bug before the fix, and passes after it, as does its control.

**Cost.** An estimate that is too high now lasts about six epochs, where it lasted one. So does a setting back of most sealers' clocks by less than the time between two roots, which a node cannot tell from a delay.
