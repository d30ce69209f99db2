# A client's first read could take twice `ReadTimeout`
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

Fetching the map and the root had a timeout of its own, and so had the wait for another caller who was doing that. All now count against the read's.

Test: `TestAFirstReadHasOneTimeout`. The tester's script and its control now pass. Cost: a first read whose two round trips take over 10 s fails.
