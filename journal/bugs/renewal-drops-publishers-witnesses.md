# `credential accept` of a renewal silently removed the witnesses from a publisher's config
State: fixed
Kind: security
Found by: an independent tester of the guards

**Cause.** It saved the operator's answer over the publisher's config, though the operator is whom witnesses guard against. The answer could replace the registry key too.

**Fix.** An existing config keeps all but its credential. It takes the answer's witnesses only if it has none. An answer with another registry key is refused.
`dev` had the same mistake: it wrote its `client.json` anew at each start, and now leaves one of its own registry alone.

**Test.** `TestGuardsThatWereAskedForHold`. After a renewal, an epoch that was never cosigned is now refused.

**Cost.** A renewal no longer brings new seeds.
