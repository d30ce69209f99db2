# A front's rate limit failed bulk reads, and the client answered it with a flood
State: fixed
Kind: broken promise
Found by: a tester (a model) of fronts

A 429 counted as a node that is away, so the client tried every way to the same front at once. All requests to a front now share [a throttle](../fronts.md#keeping-to-a-rate-limit).

Test: `TestACrowdOfReadsEndsAtTheRateThatAFrontAllows`, and its twin in `js/test/fronts.test.js`.
