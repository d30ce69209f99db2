# A stray file in `issued/`, such as the `._NAME.pem` of macOS, makes `revoke` fail for every credential
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With one such file there, `revoke --file`, `revoke publisher NAME` and `credential list` exited with 1 and named it, and the publisher went on writing. Only `revoke publisher NAME --unlisted` worked.

**Cause.** [The earlier fix](failed-issue-breaks-revoke.md) passes over empty files only. `ListIssued` (`app/registry/issued.go`) fails on any other `*.pem` that is no certificate, hidden ones too.

**Test.** The tester's script, among the known issues. The control has no such file.
