# A second relay could stop all witnessed reads that one relay served
State: fixed
Kind: hang
Found by: an independent tester of the guards

A witness keeps one size for a log, so the relay nearer to it always moved it on first. Each relay then had one witness's cosignatures, and a client took all from one relay.

Both clients now pool them: if no relay has enough, each is asked for what it has, and good cosignatures of one checkpoint are put together (`client/pool.go`, `Relays.pool`).
Having an overtaken relay stand by was the other design. It would have left the clients that list only that relay with nothing.

Tests: `TestRelaysThatEachHaveOneWitnessServeTogether`, and the same in `js/test/routing.test.js`. The tester's script and its control now pass.
Cost: in that state a client's first root takes a second or two longer, and it must list both relays.
