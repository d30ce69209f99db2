# A witness that fails for five seconds fails reads, above all beside a silent relay
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for a silent relay

**How it showed.** One of two relays was paused, and the witness answered with status 503 for 5 s. Two of three `get` commands failed after 30 s, as did two of three `put` commands. Two of three TypeScript reads failed after 11 s,
and with no relay paused one of three failed after 2 s. [The manual](../../docs/monitoring.md#witnesses) says that a client waits up to 30 s for witnesses.

**Cause.** The sound relay says `unavailable`. After [the earlier fix](silent-relay-fails-go-reads.md) `askRelays` went on asking only after `future_epoch`, and so waited for the silent relay alone. `Relays.cosigned` in TypeScript gave up.

**Fix.** Both clients follow each relay by itself until the read's time is over, and give up sooner only if every relay is away or at fault. Pooling is part of that loop, and no longer has its own.
It was not merged with `asking.await`: that makes six rounds and wants one node's answer, while this asks for 30 s and adds answers up.

**Tests.** `TestARelayWhoseWitnessFailedIsAskedAgainBesideASilentOne`, and the same in `js/test/routing.test.js`. With the real programs all 18 calls now pass, the reads within 3.7 s.

**Cost.** If witnesses stay down, a TypeScript read fails after 30 s, where it took a few.
