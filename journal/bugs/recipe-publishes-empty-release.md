# The recipe for a whole release could publish an empty one, for good
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** With a mistyped file name or a pipe, `publish` exited with 0, and the release was proven to have no records.

**Cause.** It ignored the failures of `sha256sum` and `sed`, and read its file twice.

**Fix.** It reads a plain file once, and each step needs the one before. It refuses a pipe, whose writer may have failed half way, and a file without records.

**Test.** `TestTheReleaseRecipeShowsAllOrNone` makes each step fail.

**Cost.** It needs temporary room for two copies of the file.
