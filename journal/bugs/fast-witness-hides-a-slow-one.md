# A relay's fast witness hid its slow one from a client that pools cosignatures
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** Three witnesses were required. One relay reached one of them, and the other a fast one and one of 2.5 s. Every read failed after 30 s.

**Cause.** Asked for any one cosignature, a relay gives its newest checkpoint, which never has the slow witness's yet.

**Fix.** Go and TypeScript also ask each relay for just the witnesses that its last reply lacked. One request for each witness would have been simpler, but could take 64 connections to a relay.

**Test.** `TestAFastWitnessHidesNoSlowOne`, and its twin in js/test.

**Cost.** One more request under way to each relay, while the first has not served a read alone.
