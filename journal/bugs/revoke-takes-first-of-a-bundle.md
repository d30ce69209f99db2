# `revoke --file` revoked only the first certificate of a bundle, and reported success
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Given two publishers' files joined, it exited with 0, and the second went on writing.

**Cause.** It read the first PEM block of the kind, as did `credential allow-unsigned` and `issue --request`. Go's decoder also passes over a damaged block in silence.

**Fix.** Both commands take every certificate but those of authorities, in one amendment. If one is damaged or fails a check, they change nothing. `issue` refuses a file of several requests.

**Test.** `TestRevokeEndsEveryCertificateOfABundleOrNone`.

**Cost.** None.
