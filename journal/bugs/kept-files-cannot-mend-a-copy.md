# An import refused files of a watch that the last release took
State: fixed
Kind: broken promise
Found by: a tester of the fixes to copies (a model), on real processes
Test: `TestFilesThatWereKeptMendACopyThatIsRecovered`, `TestFilesThatTheLastReleasePrintedThroughAPipeGoOn`

**How it showed.** The checks of [exact copies](../exact-copies.md) had three side effects on files.

1. After a recovery of the copy's registry, `import` advised to import the kept files first, and then refused each of them.
2. Output that went through `tee` into a file was refused after the upgrade, since release 17d23150 kept no bookmark of a file. The manual promised only a warning.
3. A day's file, of 43,200 steps, took 26 s in place of 3 s.

**Cause.** Any loss stopped a reader, wherever its input began. Output that had passed a pipe was judged as if a pipe were being read. The bookmark was synced after each step.

**Fix.** After a loss the bookmark goes back to what has stayed, and a file may go on from there or earlier. A file of which no bookmark, confirmation or gap knows gets the warning. No watch waits for a file's steps, so its bookmark is synced at the start and the end.
