# With `--value-column value_hash`, `import` applied an ordinary watch's deletes and none of its puts
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAnImportOfHashesStopsAtAWatchThatPrintsValues`

**How it showed.** One run of the watch that fed a copy of hashes lacked `--keys-only`. After a rename the copy had neither name, and the import exited with 1.

**Cause.** `import` stopped only at [the opposite mistake](import-applies-deletes-without-puts.md).

**Fix.** It stops at the line that starts such a watch.

**Cost.** The output of an earlier release's `watch --keys-only` has no mark on that line, so it is refused too.
