# If sealer-1 is replaced while it is paused or cut off, it never stops
State: open
Kind: broken promise
Found by: an independent tester of the core, with recorded histories

**How it showed.** The manual says that the old machine stops within seconds. sealer-1 ran on after it had returned, never said that it was replaced or that its folder should be deleted, and
dialled the others each second. In any other seat the sealer stopped.

**Cause.** `operator.Expelled` (`app/operator/join.go`) asks the sealers in the order of their seats, the asker included, and `visit` takes the first answer. So sealer-1 asks itself, and
`Desk.Answer` says from its stale state that all is well. The same goes for another seat while those before it are down or behind.

**Test.** The tester's script, among the known issues.
