# After 1,048,576 revocations no publisher can be revoked
State: fixed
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

**Fix.** So entries stay, and the limit goes. In format 5 no message holds the whole list (`sealer/revocations.go`). A node that lacks more than 65,536 entries is sent them in pieces, before its next notice.
A sealer that is sent a snapshot fetches them in pieces, and so does an operator's command. That also mends operators' revocations and removals, which had no limit, and could have outgrown a message.
Each operator's name keeps its allowance, so only the authority, by making names, can let the list grow further.

**Test.** `TestARegistryThatHasRevokedVeryManyCanRevokeMore` and `TestNoMessageGrowsWithTheRevocations`.

**Cost.** Format 5: two messages, a field in the roster, and a snapshot without the list. Every process's memory grows with the list, as before, and now without a bound. It was not measured.
