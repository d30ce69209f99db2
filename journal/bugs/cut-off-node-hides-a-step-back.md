# A node that was cut off made `--at` prove a wrong value
State: open
Kind: wrong answer
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestANodeThatIsCutOffHidesNoStepBack`, `TestNodesThatAreAllCutOffHideNoStepBack`, `TestANewRootShowsThatAGapWasAnOutage`

**How it showed.** The clocks were 3 minutes ahead, a node was cut off from its peers, and the clocks were set right. For a later time, 3 or 4 of 24 searches gave the root before the jump.

**Cause.** That node's last root looked recent, so it was taken for the latest, and the signed steps after it were dropped.

**Fix.** The search runs at least to the end of the sealers' list. As there may be no list, it also asks up to four nodes for their latest roots, whatever the date, and waits for most of them. Now 0 of 24 are wrong.

A client that reaches only nodes which are cut off sees a log whose clocks are still ahead. So a search without the list takes every gap among the headers that it reads for a jump.
If the latest root could then be older than the time, it waits for a new root of a recent date, which such nodes cannot show, and otherwise refuses.

**What is open.** The clocks may have got ahead with no jump among those headers: by running fast, from the founding on, or over 4,096 epochs ago. The search then gives a misdated root, for as long as the last one passes for the latest.
That log is also the log of a registry with right clocks whose sealers have just died. [Refusing both](../searching-by-time.md#what-no-search-can-know) would end every search without sealers.

**Cost.** The shard map and four more requests, sent together with those for the list. With half of those nodes silent, a search waits for them for a third of a read's time.
Without the list, a time that is closer to the latest root than the recent outages are long takes an epoch more, and is refused while sealing has stopped.
