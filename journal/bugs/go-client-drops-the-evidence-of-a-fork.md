# The Go client dropped the evidence of a fork
State: fixed
Kind: broken promise
Found by: comparing the two clients
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** Two signed logs of one size gave only a message, and nothing at all if another node then answered. TypeScript throws both signed roots.

**Cause.** The client kept its longest checkpoint without the root that showed it, and took a fork for one node's lie.

**Fix.** It keeps that root. A fork ends the read with a `ForkError` that has both, and commands print them in base64.
