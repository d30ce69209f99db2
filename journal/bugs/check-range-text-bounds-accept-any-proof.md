# With bounds given as text, the TypeScript verifier took an unrelated proof to show that a range is empty
State: fixed
Kind: wrong answer
Found by: an independent tester of the web interfaces

`checkRange` with `start: "advisory/"` and `end: "advisory/~"` accepted a proof about the empty start of the key space. The check of the
question let strings through, nothing converted them, and comparing a character with a byte gave NaN.

The cause is wider: input was checked in one place and used, unchanged, in another. Now `parseOptions` (`js/src/options.ts`) returns a
copy that holds only checked values, read once, also from getters and prototypes. `RangeScan` converts its bounds, and `Reader` takes only a `Uint8Array`.
Going through every entry point found these too:

| Input | What happened |
|---|---|
| `checkMany` with the indexes `0` and `"0"` | Counted as two keys, and one answer was `undefined` |
| `checkConsistency` of two checkpoints without hashes | Passed |
| `checkReceipt(receipt, null)` | The root was dropped |
| `checkDiff` with text spans, spans out of order, or `keysOnly: "false"` | Unchecked |
| `timeoutMs` of 0, NaN or Infinity | Every request timed out at once |
| A node's URL with a query or a user | Dropped in silence |
| Go: `FromNode("")`, `AtEpoch` under `MinEpoch`, two epochs or roots, `Root` with `AtRoot` | One option was dropped |
| Go: `RetryOf` and `ResendOf` that differ, a negative `MaxCreditWait` | One was dropped |
| Go: a caller that reuses its key's buffer | Earlier answers and their receipts changed |

Tests: `js/test/input.test.js`, `TestNoOptionIsDropped`, `TestAnAnswerKeepsItsKey`. The tester's script and its control now pass.
Cost: those calls are now errors, and Go copies each key once more.
