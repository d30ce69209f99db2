# While its first seed was cut off, a TypeScript watcher fell behind and skipped changes
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

A refusal moved no node back, so every request first waited for that one. A seed whose whole turn fails, in a call that another then answers, now goes to the back.
A watcher that is behind also asks for no newer root, which would wait for witnesses, and gets past an epoch that no node has.

Tests: `js/test/routing.test.js`, `js/test/watch.test.js`. The tester's script and its control now pass. Cost: none.
