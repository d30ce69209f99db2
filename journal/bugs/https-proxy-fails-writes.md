# With a proxy that is reached over TLS, every write failed
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

`net/http` checked the proxy's certificate against the registry's authority. Such a proxy now has a transport that dials it under the machine's authorities. Nodes are checked as before.

Test: `TestReadsAndWritesGoThroughAProxy`. The tester's script and its control now pass. Cost: none.
