# When sealing had stopped, the status page of a node that missed the last root said that the node was cut off
State: fixed
Kind: wrong answer
Found by: an independent tester of the clients and connectors

**How it showed.** A node was paused, the only sealer died, and the node went on. 40 s later its page said `This node has had no new root for 45 s, and others have: it is cut off`. Nothing was cut off,
and no node had had a root for 40 s.

**Cause.** `secondOpinion` (`js/page/others.ts`) says `later` if another node has a greater epoch, however old that root is.

**Fix.** Another node's root counts only if it came in the last 15 s: by its date, or because the page saw it come. The second keeps the verdict right on a device whose clock is fast.

**Test.** "says when its node freezes, stops sealing, or serves another registry" in `js/test/page.test.js`, in which the others now stop at a later root.
