# A watch that skipped over `keep-history` left out a delete
State: fixed
Kind: wrong answer
Found by: models that tested the clients

**How it showed.** A prefix with the key `keys/alice\0phone` was emptied and then kept, while a watch was stopped for longer than the window. The resumed watch did not show that delete, in Go or TypeScript.

**Cause.** Each change was told from a version by the step's last epoch. A deleted record belongs to its first.

**Fix.** A delete is judged at the first epoch (`isOfVersion`, `takeVersions`).

**Test.** `TestAStepIntoAKeptPrefixShowsTheDeletesFromBeforeIt`, and its twin in `js/test/watch.test.js`.

**Cost.** None.
