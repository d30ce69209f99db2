# While one of two relays is silent, Go clients fail every read that waits over a second for its witness
State: fixed
Kind: broken promise
Found by: an independent tester of the clients and connectors

**How it showed.** One relay was paused, and the witness took 3 s. Each `get` failed after 30 s with `too few witnesses have cosigned`, while one that listed only the sound relay took 7 s.
With a witness of 1.5 s only a rare read failed. [The manual](../../docs/monitoring.md#witnesses) advises two relays, and gives a witness 10 s.

**Cause.** The sound relay says `future_epoch` after a second, and is to be asked again. `cosigned` (`client/witnesses.go`) does so only once its ask has ended. That has no second round (`mayRepeat`, with `ofRelay`),
and waits for the silent relay until the read's time is over.

**Fix.** `askRelays` (`client/relays.go`) asks each relay again whether or not the others have replied, and pools cosignatures meanwhile. A silent third relay had kept two from being pooled too.
`ask` no longer has a case for relays. A time limit on each request would have failed relays behind a slow link.

**Test.** `TestASilentRelayHoldsUpNoOther`. In the tester's script the four reads now take 6 to 8 s.

**Cost.** A lone relay that says `unavailable` is asked once more, so that error comes a second later.
