# The Node.js publisher kept sending to a paused primary, call after call
State: fixed
Kind: hang
Found by: an independent tester of the web interfaces

One attempt outlasted the patience, and the call ended before it dropped the map. See [the publisher's map](ts-publisher-keeps-first-seeds-map.md), which has the fix, the tests and the cost. The tester's script and its control now pass.
