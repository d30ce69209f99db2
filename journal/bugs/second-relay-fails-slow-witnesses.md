# With two witnesses that take a few seconds, a second relay makes most witnessed reads fail
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** Each witness answered the nearer relay in about 3 s and the other in 4. Over half of a TypeScript client's reads failed within 8 s, with `unavailable` from both relays. With one relay none did.
Commands took up to 30 s, and in like settings some failed. This is what is left of [an earlier bug](two-relays-starve-each-other.md).

**Cause.** Each relay loses one witness to the other, and so counts it as failing (`Relay.feed`, `internal/tools/witness/relay.go`) and says `unavailable`. Witnesses that are slower than an epoch skip checkpoints, and `common`
is each relay's own, so the two seldom have the same one. `Relays.pool` and `pooled` join only cosignatures of one checkpoint, try three times for a second, and after `unavailable` the client does not go on.

**Fix.** It is all in the relay. A witness that cosigns for another relay counts as at work, so clients go on asking. While a relay has such a witness, it prefers the size with most factors of two to the newest,
both in what it offers and in what it answers (`progress.choose`). So two relays pick the same checkpoints without a word between them.
At first a feed counted as overtaken only after all its tries. Until then it held `common` back, and with witnesses of 6 to 8 s one read in six still failed. Now it does at the first conflict.

Having an overtaken relay stand by would starve a witness that only it feeds. A fixed grid of checkpoints would slow fast witnesses.

**Tests.** `TestRelaysThatShareSlowWitnessesOfferTheSameCheckpoint`, `TestAWitnessThatIsAheadCountsAsOvertaken`. The tester's script now passes. With witnesses of 6 to 8 s, 8 of 10 reads had failed; now 0 of 21 did, and the slowest took 20 s.
Commands also passed while one of the relays was paused and resumed.

With slower witnesses this was not enough, and [milestones replaced the factors of two](slowest-witnesses-outlast-reads.md).

**Cost.** A client that lists only an overtaken relay waits its 30 s before it fails. That relay's reply need not be the newest that qualifies.
