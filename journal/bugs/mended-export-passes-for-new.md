# `export` mended an old export, and reported it as a new backup
State: fixed
Kind: wrong answer
Found by: an independent tester of the operator's tools, which is a model, from the code

**How it showed.** A job that exports into one folder every night would exit with 0 and the old epoch whenever a part was missing or damaged. With archives, that epoch can be weeks old.

**Cause.** Any run that fetched a part was taken for the second half of an interrupted one.

**Fix.** Without `--epoch`, a run refuses a folder whose manifest and parts were last written over 15 minutes ago.

**Test.** `TestExitCodesSayWhatWasDone`.

**Cost.** To go on with an older folder takes `--epoch`.
