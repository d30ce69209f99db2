# After 1,048,576 revocations no publisher can be revoked
State: open
Kind: security
Found by: reading the code

**How it showed.** In a test of the ledger, and on real processes. [No one operator](full-revocations-block-everything.md) can bring it about: past 262,144 it
takes 768 operators' names, or as many removals. [Operators can still be revoked, and nodes removed](publishers-fill-the-room-for-operators.md).

**Cause.** The list only grows. Each node holds all of it, and gets it in its first notice, which is one message of at most 64 MiB.

**Why a revocation has no end.** `revoke` also covers certificates that are issued later, of its key or its name, and the authority signs offline. So a node may at any time be shown a new certificate
of any name, and must tell the n revoked ones from all others. Two sets of names that left it in the same state would get the same answers, so its state must grow with n. No clock enters into that. Each end that was weighed gives up one of those premises.

| An end at | Fails because |
|---|---|
| The expiry of the certificate that was shown | The key may have a later one, which was issued on another machine |
| 3,650 days after the revocation, which is the longest that `issue` gives | A script that renews a revoked key every year would bring it back to life, with no word to anyone. So would clocks that were once far ahead. It would also free nothing for ten years |
| The same, with nodes refusing all that was issued before some date | That date does not tell a new certificate of a revoked key from any other |
| The same with a count for the date: `issue` checks the list, and writes its length into the certificate | It is sound with any clocks. But to drop one entry, nodes must refuse every credential that was issued before it, and `issue` can no longer work offline |
| The revocation of the operator who made it | That frees a thief's junk, and brings back all that the operator had rightly revoked |
| Five years, for removed nodes alone, whose renewals the sealers do see | It is sound for them, but they are not what fills the list |
| Never, with the old entries in a filter of fixed size | A filter that fills comes to refuse honest publishers |

Shorter fingerprints, or notices in pieces, would move the limit to the memory of the smallest node, where it would end processes and not refuse a request.

**Meanwhile.** The refusal is clear, and nothing that was revoked comes back. A restore into a new registry starts with an empty list and a new authority.

**Test.** `TestARegistryThatHasRevokedVeryManyCanRevokeMore`, which is expected to fail.
