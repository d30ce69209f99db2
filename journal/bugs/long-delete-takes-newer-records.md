# A long bulk delete removed records that were written after it began
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** Under a credential's rate, `delete --prefix` outlasted the proof window. A record that was changed and one that was made meanwhile were both deleted, and it exited with 0.

**Cause.** When its epoch was gone, Go listed the rest at the latest one, and took the new values as its conditions. TypeScript listed every group at the latest epoch.

**Fix.** Both list at one epoch, and stop with an error that says how to go on once that is gone. They list up to 256 MiB ahead of the deletes, so a slow delete of up to about a million keys in Go, or half as many in TypeScript, still ends in one run.

**Test.** `TestARangeDeleteStopsWhenItsEpochIsGone`, and "a range is deleted, but for what has changed since it was read" in js/test.

**Cost.** That memory, and the first delete waits for that listing. A larger range that outlasts the window takes several runs, unless an archive has its epoch.
