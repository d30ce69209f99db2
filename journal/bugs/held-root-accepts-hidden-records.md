# Under a given root, a receipt could leave out records
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** A prefix once held keys with a zero byte, and was then emptied and kept. A receipt of the earlier time, edited to hide versions under that prefix, passed `verify --root` as complete with one record of two.

**Cause.** `CheckReceiptAt` had no epoch, and took the greatest. TypeScript did the same. The C library called `CheckReceiptAt` even for a signed root, so C and Python accepted the edit with no root given.

**Fix.** [The verifier decides what is hidden](../hiding-versions.md), from the bounds, its own prefixes and an epoch that is signed or given.

**Test.** `TestNoEditOfAReceiptChangesTheAnswerToAQuestion`, and `versions.json` of the vectors, which all verifiers run.

**Cost.** A listing with versions that was saved under a bare root now needs the root's epoch. A check under a given root verifies the receipt's signatures once more. That was not timed.
