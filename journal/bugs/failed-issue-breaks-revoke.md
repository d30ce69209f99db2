# After one `issue` had met a full disk, `revoke NAME` and `credential list` failed for every credential
State: fixed
Kind: security
Found by: an independent tester of the operator's tools

**Cause.** The record in `issued/` was written under its final name, so a failure left an empty file, at which the listing gave up.

**Fix.** Records are [saved whole or not at all](save-destroys-earlier-receipt.md). An empty one that an earlier release left is passed over, since that `issue` gave out nothing.

**Test.** `TestWhatAFailedIssueLeftIsNoCredential`. In the first case the credential is now listed and revoked.

**Cost.** None.
