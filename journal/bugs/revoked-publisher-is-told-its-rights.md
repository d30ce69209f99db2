# A revoked publisher was told "forbidden: NAME may write any key"
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestARefusalByANodeBlamesNoRightsThatAllowTheWrite`

**Cause.** A write's result has only its reason. The Go client, and a node's reply to a single write, explained every `forbidden` by the certificate's rights.

**Fix.** They name the rights only if those forbid the write. Otherwise they say that the certificate has probably been revoked. The TypeScript client adds no explanation. There is no cost.
