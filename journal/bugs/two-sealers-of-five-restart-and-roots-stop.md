# With one machine of five dead, a restart of two others stops roots until the operator names the dead node
State: open
Kind: hang
Found by: an independent tester of membership

**How it showed.** Four sealers and four nodes were up, and the leader waited for the dead node. 4e21f80 resumed by itself.

**Cause.** It is a part of the cost of [never signing an epoch twice](one-epoch-signed-twice-k1.md). The two that restarted and the dead one are a majority, and may have signed a root that only the dead node kept.
The two that kept running cannot rule that out.

**What is left.** No fix has been tried, and none may be possible while one node's copy is enough to show a root. If each root were kept by nodes in two domains first, one dead machine would not have to be waited for.

**Test.** The tester's script, among the known issues.
