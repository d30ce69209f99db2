# A relay that restarted when sealing had stood for five minutes served no cosignature
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

Its client refused the only root that there was, as stale. A relay now takes a root of any age, since readers judge that themselves.

Test: `TestARelayTakesARootOfAnyAge`. The tester's script and its control now pass. Cost: none.
