# `issue` made a credential for a revoked name, which could never work
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After `revoke publisher acme`, `issue publisher acme` exited with 0. The nodes refused the credential.

**Cause.** `issue` never asked the sealers.

**Fix.** It asks them, and exits with 4 for a revoked name or key. It must also work offline, so without an answer it says that it did not check.
A note in `issued/` would need no network, but would miss what other operators and earlier releases revoked.

**Test.** `TestIssueRefusesWhatIsRevokedAndStillWorksOffline`.

**Cost.** Offline, `issue` waits up to 3 s, and still issues for a revoked name.
