# After 262,144 revocations no credential could be revoked and no node removed, and one operator could bring that about to escape its own revocation
State: fixed
Kind: security
Found by: reading the code

**How it showed.** By reading, and in a test of the ledger. It was not run on the real programs.

**Cause.** One limit covered all revocations, whoever made them.

**Fix.** Past that number each operator's name has 1,024 more, and only the authority can make a name. Removals do not count against anyone.

Revocations are still never pruned, and a registry has at most 1,048,576, which keeps its snapshot within one message. Pruning cannot be made safe. A name is revoked for ever. A key
could be dropped once its certificates have expired, but the authority signs offline, so the sealers never know the last of them: a renewal of a leaked key would work again.

**Test.** `TestNoOperatorUsesUpTheOthersRevocations`.

**Cost.** Every node holds the whole list in memory, which may now grow four times as long.
