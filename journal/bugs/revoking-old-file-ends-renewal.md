# `revoke --file` on a publisher's old certificate also revoked its renewal, for good, and did not say so
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A publisher was renewed for the same key with a narrower prefix. Revoking the wider certificate ended both.

**Cause.** A revocation names the key, which is right for one that has leaked, but the command spoke of one credential.

**Fix.** It says that it ends the key. It refuses a file whose key has a later certificate beside the config, and names that one for whoever means it.

**Test.** `TestRevokingAnOldFileDoesNotEndItsRenewalUnasked`. The tester's script renews within a second, which certificates cannot tell apart, and is now told that the key is ended.

**Cost.** A script that revokes by an outdated file exits with 2. CHANGELOG.md has the step.
