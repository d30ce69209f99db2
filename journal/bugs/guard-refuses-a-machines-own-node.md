# A publisher on one of the registry's machines could not write to that machine's node
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAClientOnAPrivateMachineReachesItByItsOwnName`, and "a referral is followed to an address that is public or of a seed's kind"

**How it showed.** Four machines had host names and private addresses. On one that was not among the config's seeds, `import` ended with 51 of 200 lines `refused: unreachable`. Reads worked.
A config has at most 16 seeds, and none that joined later.

**Cause.** Debian and Ubuntu resolve a machine's own name to 127.0.1.1. [The rule for addresses](../fronts.md#addresses) called that loopback, and no seed had such an address.

**Fix.** A client that may ask private addresses may ask 127.0.1.1 too. That reaches no server which listens only on 127.0.0.1, so a liar gains nothing over naming the machine's private address.

**A limit of the rule.** With public seeds, or where the machine's name resolves to 127.0.0.1, the same step would let a liar reach more. There the config needs that machine among its seeds, or `allow_addresses`.
