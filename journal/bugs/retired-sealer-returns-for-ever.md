# A machine that returned from its first folder ran its retired sealer for ever, and was never ready
State: fixed
Kind: broken promise
Found by: an independent tester of membership

**How it showed.** Every seat had gone to another machine. The machine's node returned, but its sealer waited for the first sealers, and `ready` failed.

**Cause.** A process asks only the sealers that it knows whether it was replaced, and those of today visit only members.

**Fix** (`daemon/introduce.go`). A sealer that knows only the first seats reads the folders beside its own. If one of the same registry records a successor in its seat, it stops and says so.

**Test.** `TestARetiredSealerThatFindsNoOtherHearsItFromTheNodes` covers the rule, which has [since been widened](retired-sealer-whose-peers-moved.md). On the real programs the sealer stops, and says that its folder is to be deleted.

**Cost.** The machine's `process.json` files are read every 5 s until a seat changes.
