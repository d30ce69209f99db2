# Anonymous reads of /v1/pages in JSON took a small node well past its memory budget
State: fixed
Kind: broken promise
Found by: an independent tester of the HTTP API

**How it showed.** 40 readers of four 1 MB values that JSON must escape took a node with 128 MiB to between 189 and 254 MiB.

**Cause.** The room for encoding was counted by the reply's proof, and a list of pages has none.

**Fix.** `Server.pages` counts its records before it encodes them, in JSON and in binary, with [the same allowance](many-keys-passes-memory-budget.md) as other replies.

**Test.** `TestRepliesOfSmallPartsAreCountedBeforeTheyAreBuilt`. The original case now peaks at 117 MiB, and its control passes.

**Cost.** Such readers get `overloaded` sooner.
