# An idle watch makes several requests an epoch
State: open
Kind: broken promise
Found by: a tester (a model)
Test: `TestKnownAnIdleWatchAsksOnceAnEpoch`

**How it shows.** Behind a front, a watch of 250 idle names made 41 requests in 12 epochs, where the manual says about one each. No answer is wrong or late.

**Cause.** A node holds the request until the next epoch is sealed. The client cannot tell that wait from a silent node, so it asks again after 400 ms.

**Why it is open.** Without those hedges, the turn from a silent node would take a whole beat more. A watch could instead wait for the next root, which a front can cache, and then ask once. That adds a round trip to each step, and was not built.
