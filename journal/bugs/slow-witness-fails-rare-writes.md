# With a slow witness, a Go client's first write after two idle minutes was refused
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

The poll for a root had 2 s, which included the wait for cosignatures. See [how ids are dated](idle-client-id-too-old.md), which has the fix, the tests and the cost. The tester's script and its control now pass.
