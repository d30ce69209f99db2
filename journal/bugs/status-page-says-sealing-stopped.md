# The status page of a node that was cut off said that sealing had stopped
State: fixed
Kind: wrong answer
Found by: an independent tester of the web interfaces

It asked only its own node. It now checks the roots of up to five others (`js/page/others.ts`), and says that the node is cut off, that sealing has stopped, or that no other node answers.

Test: `js/test/page.test.js`. The tester's script and its control now pass. Cost: a few requests every 5 s while the node has no new root.
