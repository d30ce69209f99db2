# A `readdress` that was refused had moved the machine's sealer to the wrong address all the same
State: fixed
Kind: wrong answer
Found by: an independent tester of the operator's tools

**How it showed.** The new address was taken by a node. The command exited with 4, and `members` had the sealer there.

**Cause.** The ledger kept the parts of a change that came before the refused one.

**Fix.** A change applies whole or not at all. It also applies only once: a sealer offers it up to five times, and a copy that a stalled link delivered late could have undone a later
`unpin` or `drain --undo`. The ledger remembers the last 1,024. Entries of earlier releases keep their rules, so that a log gives the same state when it is applied again.

**Test.** `TestARefusedAmendmentChangesNothing`, `TestALateCopyOfAnAmendmentUndoesNothing`, `TestEntriesOfAnEarlierVersionKeepTheirRules`. On the real programs nothing changes now.

**Cost.** Up to 10 kB in a snapshot.
