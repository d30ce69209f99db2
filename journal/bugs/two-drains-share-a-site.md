# Draining two nodes at once put two members of a shard in one site
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** With three sites, two shards had two members in one site for 6 s, in which its loss would have taken their quorum.

**Cause.** A learner was chosen for one draining member's site. At the swap, `outgoing` gave it the seat of whichever draining member weighed more, and asked only about domains.

**Fix.** One test, `keepsSites`, serves the choice of a learner, the swap and the balancing of replicas. It counts a seat in the sites of both its member and its successor, since
either move may end first. A learner breaks the rule only for the member that it was chosen for, and only if that one is down and has to go.

**Test.** `TestDrainsAtOnceKeepTheSitesApart`, also under new leaders and with one of the nodes down. The original case and its control pass.

**Cost.** A learner that is moving for balance no longer takes a dead member's seat in another site. That seat is filled by the next move.
