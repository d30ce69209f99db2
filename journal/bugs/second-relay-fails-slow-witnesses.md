# With two witnesses that take a few seconds, a second relay makes most witnessed reads fail
State: open
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Each witness answered the nearer relay in about 3 s and the other in 4. Over half of a TypeScript client's reads failed within 8 s, with `unavailable` from both relays. With one relay none did.
Commands took up to 30 s, and in like settings some failed. This is what is left of [an earlier bug](two-relays-starve-each-other.md).

**Cause.** Each relay loses one witness to the other, and so counts it as failing (`Relay.feed`, `internal/tools/witness/relay.go`) and says `unavailable`. Witnesses that are slower than an epoch skip checkpoints, and `common`
is each relay's own, so the two seldom have the same one. `Relays.pool` and `pooled` join only cosignatures of one checkpoint, try three times for a second, and after `unavailable` the client does not go on.

**Test.** The tester's script, among the known issues. In the control there is one relay.
