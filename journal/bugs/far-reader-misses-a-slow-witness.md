# A reader that is over a second from two relays never gets a slow witness's cosignature
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for the slowest witnesses

**How it shows.** Two relays fed a witness of 0.05 s and one of 5 s, and readers needed both. With round trips of 1.2 s to the relays, 6 of 6 `get` commands and 6 of 6 TypeScript reads failed after 30 s,
also when the second relay was dead. None failed with round trips of 0.3 s, with only one relay listed, or with the clients from before [that fix](slowest-witnesses-outlast-reads.md).

**Cause.** After one refusal, `followRelay` (`client/relays.go`) and `follow` (`js/src/relays.ts`) ask for any one cosignature, each time of a later checkpoint. They ask for all that is needed only after another refusal.
A relay waits 1 s, and the fast witness cosigns every 2 s, so with a round trip of over 1 s no refusal comes. Each checkpoint is then fetched once, before the slow witness has cosigned it.

**Fix.** The Go client makes both kinds of request side by side. The TypeScript client asks for all again after a second of asking for any one.

**Tests.** `TestAFarReaderAsksAgainForAllCosignatures`, and the same in `js/test/routing.test.js`. With the real programs none of the 12 reads now fails.

**Cost.** A Go read that waits for witnesses has two requests open at each relay.
