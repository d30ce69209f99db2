# A node that was paused as the roots' time stepped back takes writes of an expired credential, and they are sealed
State: open
Kind: security
Found by: an independent tester of the registry's time

**How it showed.** The sealers' clocks were a minute fast, and were set right. A node was paused just before the next root, and two sealers of three were killed just after it. A credential expired.
The node went on after 4 s, and got writes 2 s after the expiry. Once the sealers were started, those to its shards were answered `sealed`, and proven present. It showed in two runs of three.

**Cause.** A root that is dated before the last makes `Publish` (`node/reads/publish.go`) drop all earlier estimates of the time. If its notice waited in a socket, the node's time is early by the wait.
This is what the fix for [late notices](late-notice-admits-expired-credential.md) left undone.

A late first notice after a node's start also lets an expired credential through the handshake. In three such runs the writes ended as `no_quorum` or `not_primary`.

**Test.** The tester's script, among the known issues. In the control the clocks were always right.
