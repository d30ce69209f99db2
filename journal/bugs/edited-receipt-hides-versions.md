# An edited receipt proved the range of a key's versions empty
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The flag that hides versions was added to the receipt of `history KEY --save`. Python returned a complete range with the same bounds and no records.

**Cause.** The receipt's flag decided what was left out, and the verifier only asked whether the prefix was kept. Taking the flag off a listing likewise showed versions as records.

**Fix.** [The verifier decides what is hidden](../hiding-versions.md), by the rule that clients use.

**Test.** `TestNoEditOfAReceiptChangesTheAnswerToAQuestion`, and `versions.json` of the vectors.

**Cost.** A wide range that was read with Go's `WithVersions` is shown without them when its receipt is checked by a verifier that knows the prefix.
