# A saved TypeScript watch never resumed once the config required another witness
State: fixed
Kind: broken promise
Found by: an independent tester of the clients (a model)
Test: "required witnesses, through a relay" in `js/test/cluster.test.js`

**How it showed.** `resumeWatch` rejected for good, with "1 witnesses cosigned the root, and 2 must".

**Cause.** It checked the saved root against today's policy, as the client [once did with its own state](ts-state-refused-after-new-witness.md).

**Fix.** As in Go, that root needs the sealers' signatures and a place in the log. It backs no answer: each step ends at a root that the witnesses have cosigned. There is no cost.
