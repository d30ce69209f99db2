# If sealer-1 is replaced while it is paused or cut off, it never stops
State: fixed
Kind: broken promise
Found by: an independent tester of the core, with recorded histories

**How it showed.** The manual says that the old machine stops within seconds. sealer-1 ran on after it had returned, never said that it was replaced or that its folder should be deleted, and
dialled the others each second. In any other seat the sealer stopped.

**Cause.** `operator.Expelled` (`app/operator/join.go`) asks the sealers in the order of their seats, the asker included, and `visit` takes the first answer. So sealer-1 asks itself, and
`Desk.Answer` says from its stale state that all is well. The same goes for another seat while those before it are down or behind.

**Fix.** `Expelled` asks all the other sealers at once, and one refusal decides. It asks less often only after most of them have answered.

Two more requests took the word of one sealer that was behind. It refused to renew the certificate of a process that had joined since, and now leaves that to the next.
And `join` called an invitation expired if only such a sealer answered in one round; that now takes most of them.

**Test.** `TestASealerThatIsBehindHidesNoExpulsion`, `TestASealerLeavesTheRenewalOfAKeyThatItHasNotHeardOfToOthers`, `TestOnlyMostSealersRefuseWhatTheyHaveNotHeardOf`.

**Cost.** A process that is out of service visits every sealer and not one. While most sealers are away, a wrong invitation fails after 30 s and not at once.
