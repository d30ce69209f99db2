# A node waits 1.5 s for a late notice, and its readers with it
State: fixed
Kind: broken promise
Found by: a tester (a model), with one sealer's syncs delayed
Test: `TestNodeLeavesItsHomeSoonAfterAPeerHasTheOffbeat`, `TestANodeKeepsUpWhileItsHomeIsLate`, `TestAPeerThatLiesAboutItsEpochMovesANodeSeldomAndDelaysNoMove`

**How it showed.** A sealer whose log synced slowly sent its nodes no notice. They lacked the epoch for 1.5 s, where nodes of 3a833e14 lacked it for 0.5 s, and reads of that epoch waited there.

**Cause.** A node left its home one beat and 0.5 s after the last notice. Since a busy registry seals on the offbeat too, that is 1.5 s after the next one was due.

**Fix.** A node also leaves 0.25 s after a peer's pulse names a later epoch. Where the notices ask for a standby connection it waits 0.5 s, as 3a833e14 did, since needless moves are dear in a crowd.

A deadline of half a beat was the other way. But no node knows whether an offbeat is due, so all would move whenever the writes paused.

**Cost.** A pulse proves nothing, so a lying peer can make a node move in about one epoch of four. That wait doubles by itself, so the liar cannot delay the move from a silent home. A node with few writes gets pulses only every 0.5 to 1.5 s, and learns so much later. It was not run on thousands of nodes.

**A second cause** of the stalls in [the comparison with the release](../late-reads.md#stalls-in-the-last-comparison-with-the-release) was [a crowd's hedges](crowd-hedges-fill-the-cores.md).
