# After a recovery, a volunteer who joins again gets two nodes on the same ports
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestTheDrillAsPrinted`

**How it showed.** `join` put the new node beside the old one. At each start the two raced for their ports, and in 13 of 18 starts the old one won and served the lost registry.

**Cause.** `join` objected only to a folder with the same name.

**Fix.** An invitation's epoch shows its root log, so `join` refuses a folder of another log before it uses the invitation. `serve` and `ready` refuse one that an earlier release has mixed.
A node of another registry on the same ports, as after a `restore`, is refused too. A removed node of the same registry is not, since it stops by itself.
