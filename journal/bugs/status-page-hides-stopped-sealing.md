# When sealing has stopped, the status page of a node that missed the last root says that the node is cut off
State: open
Kind: wrong answer
Found by: an independent tester of the clients and connectors

**How it showed.** A node was paused, the only sealer died, and the node went on. 40 s later its page said `This node has had no new root for 45 s, and others have: it is cut off`. Nothing was cut off,
and no node had had a root for 40 s.

**Cause.** `secondOpinion` (`js/page/others.ts`) says `later` if another node has a greater epoch, however old that root is.

**Test.** The tester's script, among the known issues. In the control the node is not paused, and the page says that sealing has stopped.
