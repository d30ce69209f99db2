# `pin` exited with 0 for an epoch that no node had, just after an election or with two members down
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test of the sealer's desk. A new leader has heard no node yet, and the pin was confirmed though all three members then said that they lacked the epoch.
So it was, on real processes too, with two members down and a third that lacked it. With one copy it was confirmed before any other had been made, so one lost disk could take it.

**Cause.** [The check](pin-rests-on-a-dead-holder.md) took two silent or unsure members for a copy. It also took a report from before the epoch, or from before the pin, for one, since that names no gap.

**Fix.** A pin is confirmed as a record is: when two holders have said that they have it. With no known copy it is refused, and nothing changes. With one it is committed, since only that has the members copy it,
and the command waits for the second. If that does not come it fails and says that the epoch is pinned, as a revocation does that some node has yet to hear of.
To refuse one copy outright would have let the epoch leave the window, and nobody copies that.

**Test.** `TestAPinNeedsACopyOfEveryShard`, whose case "two are down" used to expect the pin, and "one has it" a confirmation.

**Cost.** While all nodes that have a shard's epoch are down, it cannot be pinned, and may leave the window. `pin` fails while two members of a shard are down, or if a second copy takes over 30 s.
After an election it may wait for the nodes' next reports.
