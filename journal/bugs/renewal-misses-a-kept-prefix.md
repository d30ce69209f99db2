# `credential accept` of a renewal never added a second kept prefix
State: fixed
Kind: broken promise
Found by: a tester (a model), by reading
Test: `TestGuardsThatWereAskedForHold`

**How it showed.** A publisher's config listed kept prefixes, and the answer listed another. After `accept` the config lacked the new one, without which no history under it can be read.

**Cause.** The answer's list was taken only if the config had none.

**Fix.** Each of the answer's prefixes is added unless it overlaps a listed one. A listed one never changes, so an operator cannot move its first epoch.

**Cost.** The publisher trusts the operator for a new prefix's first epoch, as it did for the first prefix.
