# One node that was cut off for two minutes made a fifth of all `put` commands fail
State: fixed
Kind: broken promise
Found by: an independent tester who recorded clients' requests

A new client dated its ids by whichever root came first, however old. See [how ids are dated](idle-client-id-too-old.md), which has the fix, the tests and the cost. The tester's script and its control now pass.
