# The Node.js publisher kept sending to a primary that was cut off
State: fixed
Kind: hang
Found by: an independent tester of the web interfaces

Such a node says `no_quorum`, after which the map was kept. See [the publisher's map](ts-publisher-keeps-first-seeds-map.md), which has the fix, the tests and the cost. The tester's script and its control now pass.
