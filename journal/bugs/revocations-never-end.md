# After 1,048,576 revocations no credential can be revoked, and no node removed
State: open
Kind: security
Found by: reading the code

**How it showed.** In a test of the ledger. It was not run on the real programs. [No one operator](full-revocations-block-everything.md) can bring it about: past 262,144 it
takes 768 operators' names, or as many removals.

**Cause.** The list only grows. Each node holds all of it, and the sealers' snapshot, which is one message of at most 64 MiB, has it too.

**Why a revocation has no end.** These were thought through, and none was built.

| An end at | Fails because |
|---|---|
| The expiry of the certificate that was shown | The key may have a later one, which was issued on another machine |
| 3,650 days after the revocation, which is the longest that `issue` gives | A revocation also covers certificates that are issued later, of its key or its name. The authority signs offline and never asks the sealers, so a script that renews a revoked key every year would bring it back to life, with no word to anyone. It would also free nothing for ten years |
| The same, with nodes refusing all that was issued before some date | That date does not tell a new certificate of a revoked key from any other |
| Five years, for removed nodes alone, whose renewals the sealers do see | It is sound for them, but they are not what fills the list |
| Never, with the old entries in a filter of fixed size | A filter that fills comes to refuse honest publishers |

Whoever must refuse n names for ever, and no others, needs memory that grows with n. So a fix either gives up "for ever", which `revoke` promises, or has the sealers certify
each publisher anew from time to time, which ends the offline authority and every credential that was issued. Shorter fingerprints and a snapshot in pieces would only move the limit again.

**Meanwhile.** The refusal is clear, and nothing that was revoked comes back. A restore into a new registry starts with an empty list and a new authority.

**Test.** `TestARegistryThatHasRevokedVeryManyCanRevokeMore`, which is expected to fail.
