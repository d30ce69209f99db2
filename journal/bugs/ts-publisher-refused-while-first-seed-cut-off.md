# Two minutes after its first seed was cut off, the Node.js publisher's writes were refused
State: fixed
Kind: broken promise
Found by: an independent tester of the web interfaces

It dated its ids by that seed's last root. See [how ids are dated](idle-client-id-too-old.md), which has the fix, the tests and the cost. The tester's script and its control now pass.
