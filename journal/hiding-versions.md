# Who decides that versions are hidden

A receipt's flag told the verifier which versions to leave out. Anybody can edit it, and [three](bugs/held-root-accepts-hidden-records.md) [wrong](bugs/edited-receipt-hides-versions.md) [answers](bugs/next-page-shows-versions.md) came of that and of judging each page by its own bounds.
None of the options differs in speed enough to time.

| Option | Verdict |
|---|---|
| Require the flag to be exactly what a client would set | It rejects the honest receipts of readers whose config lacks the prefix |
| Ignore the flag | The flag also says how segments were cut and what counted toward the limit, so honest proofs of one kind or the other would not parse |
| Read the proofs by the flag, reject one that hides more than the verifier would, and then hide the rest | Chosen. The answer depends only on the bounds, the epoch and the config |

A bare root has no epoch, and a record with a zero byte may then be a version or an older record.

| Option | Verdict |
|---|---|
| Hide what looks like a version | A publisher could write the like before the prefix was kept |
| Show everything | Stripping a receipt's signature would change its answer |
| Reject every such listing of a kept prefix | It rejects ranges in which nothing is in doubt |
| Reject only if something would be hidden, and let the caller give the epoch | Chosen. Whoever read under a given root had to give its epoch too |

For pages, the caller could have passed on a token with the first question's decision. That changes every client's interface.
Only one kind of `next` changes the decision, and nothing is left to list after it, so the verifier ends the listing there.
It does so only after the last segment, since older receipts go on into those versions.
