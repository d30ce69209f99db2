# A second `export` into a folder spoiled the first, or reported its old epoch as a new backup
State: fixed
Kind: wrong answer
Found by: an independent tester of what the commands report

**How it showed.** Two exports started 2.5 s apart on a slow disk: the first said `ok`, and `verify-export` proved none of its parts. And
`export backup`, run nightly, would have exited with 0 for ever with the first night's epoch.

**Cause.** The folder was locked only after the manifest had been read or written. And a run that found nothing to do was a success.

**Fix.** `backup.Claim` locks first. A run that names no epoch, and finds every part there already, fails and says which epoch the folder has.
One that fetches a missing or damaged part still succeeds, as the manual promises: it can only while the epoch is provable.

**Test.** `TestExitCodesSayWhatWasDone`. Of the two exports one is now refused, and the folder verifies.

**Cost.** A script that repeats a finished export needs `--epoch`.
