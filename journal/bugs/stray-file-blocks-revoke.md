# A stray file in `issued/`, such as the `._NAME.pem` of macOS, makes `revoke` fail for every credential
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With one such file there, `revoke --file`, `revoke publisher NAME` and `credential list` exited with 1 and named it, and the publisher went on writing. Only `revoke publisher NAME --unlisted` worked.

**Cause.** [The earlier fix](failed-issue-breaks-revoke.md) passes over empty files only. `ListIssued` (`app/registry/issued.go`) fails on any other `*.pem` that is no certificate, hidden ones too.

**Fix.** A file that is no certificate counts only if it has the name of a record. Such a damaged record is named, and stops only what it may bear on: `revoke --file`, since it may be a renewal, and a name that no other record has.
Of the other listings, the store took `._*.table` for damage and a renamed copy for a table, and now takes only its own names. `init`, `issue` and `export` called a folder with only `.DS_Store` or the like not empty.
A first version allowed only one number in a store's name, and so hid every table. The store's tests caught that.

**Test.** `TestOtherFilesInIssuedDoNotStopARevocation`, `TestStrayFilesAreNotTheStores` and `TestAFolderThatWasOnlyLookedAtIsEmpty`. The original case and its control pass.

**Cost.** None.
