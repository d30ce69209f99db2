# Several `remove` commands at once take all of a config's seeds, and then no command finds the registry
State: fixed
Kind: broken promise
Found by: an independent tester of the sealers' fixes

**How it showed.** The three first nodes were drained, and removed with `xargs -P 3`. All three commands passed, though [`remove` refuses the last seed](../../docs/membership.md#retire-a-node). Seconds later `members` found no node.

**Cause.** `keepASeed` (`app/cli/seeds.go`) checks a roster from before the removal, and nothing ties the removal to it. Each command counts on the seeds that the others are removing. [The earlier fix](seeds-removed-in-a-row.md)
covers only removals that have been committed.

**Fix.** A draining node counts as no seed, since it may be removed at any moment. Tying each removal to the roster that it had checked would have needed a new message.
The first form of this fix also refused a node that was no seed, if all seeds were draining; a tester saw that by reading.

**Test.** Two more cases of `TestTheLastSeedIsNotRemoved`. The tester's script and its control pass.

**Cost.** If all seeds are drained together, the first `remove` asks for new seeds, where the last one did.
