# The import of a watch's file waited in silence for a registry that was down
State: fixed
Kind: hang
Found by: a tester (a model)

**How it showed.** With no node up, it neither ended nor printed anything.

**Cause.** [The fix for copies](killed-import-leaves-a-copy-wrong.md) had a feed wait for a first root, and dropped the error. A file counted as a feed.

**Fix.** A file is imported as any other, and a feed says what it waits for.

**Test.** `TestTheImportOfAWatchsFileEndsIfNoNodeAnswers`.

**Cost.** Such a file's import no longer waits out an outage.
