# A node that was cut off made `--at` prove a wrong value
State: fixed
Kind: wrong answer
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestANodeThatIsCutOffHidesNoStepBack`

**How it showed.** The clocks were 3 minutes ahead, a node was cut off from its peers, and the clocks were set right. For a later time, 3 or 4 of 24 searches gave the root before the jump.

**Cause.** That node's last root looked recent, so it was taken for the latest, and the signed steps after it were dropped.

**Fix.** The search runs at least to the end of the sealers' list. As there may be no list, it also asks up to four nodes for their latest roots, whatever the date, and waits for most of them. Now 0 of 24 are wrong.
A client that reaches only nodes which are cut off sees a log whose clocks are still ahead. Nothing in that log tells it from one with an outage.

**Cost.** The shard map and four more requests. With half of those nodes silent, a search waits for them for a third of a read's time, twice at most.
