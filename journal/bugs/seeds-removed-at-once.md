# Several `remove` commands at once take all of a config's seeds, and then no command finds the registry
State: open
Kind: broken promise
Found by: an independent tester of the sealers' fixes

**How it showed.** The three first nodes were drained, and removed with `xargs -P 3`. All three commands passed, though [`remove` refuses the last seed](../../docs/membership.md#retire-a-node). Seconds later `members` found no node.

**Cause.** `keepASeed` (`app/cli/seeds.go`) checks a roster from before the removal, and nothing ties the removal to it. Each command counts on the seeds that the others are removing. [The earlier fix](seeds-removed-in-a-row.md)
covers only removals that have been committed.

**Test.** The tester's script, among the known issues. In the control one `remove` follows another.
