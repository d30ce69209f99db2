# A feed's import called an applied write refused
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The link failed after a write had left, and the watch ended later. `import` named the line as refused, though the copy had its value.

**Cause.** The importer sent an `unknown` line again as if it had only been refused, so the client forgot the doubt.

**Fix.** `Write.Again` makes every repeat, for the importer and the bulk delete, and keeps the doubt. The importer ends no line as refused or replaced that was ever in doubt.

**Test.** `TestALineInDoubtIsSettledByProofs`, in the case where the credential expires.

**Cost.** None is known.
