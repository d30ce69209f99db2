# After a recovery, one stale relay failed every command of a witnessed client
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestARelayThatHasStayedInTheOldLogHoldsUpNobody`

**How it showed.** The first of two relays stayed on the old root log. Every new command failed, or reported a loss.

**Cause.** A new client began with any cosigned root, though a node had shown it a later log. That root was lost.

**Fix.** It asks the relays for a root of the node's own log.
