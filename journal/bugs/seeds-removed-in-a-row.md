# One `remove` after another takes all of a config's seeds, and then no command finds the registry
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Three nodes joined, and the three first ones were drained and then removed in a loop. Every `remove` exited with 0, though [it refuses the last seed](../../docs/membership.md#retire-a-node).
Seconds later no command found the registry, as before [the fix](last-seed-is-removed.md). With a wait for each removed node to stop, the third was refused.

**Cause.** `keepASeed` (`app/cli/seeds.go`) takes any answer to `Layout` from the other seeds. A removed node goes on answering for about 7 s, until `watchStanding` (`app/daemon/credential.go`) ends it.
Nothing checks that the seed which answered is still a member.

**Fix.** `remove` asks each seed for its name, and counts none that is the leaving node or no member. That also catches a seed that is another name for the leaving node.

**Test.** Two more cases of `TestTheLastSeedIsNotRemoved`. The tester's script and its control pass.

**Cost.** A silent seed delays `remove` by one probe's timeout.
