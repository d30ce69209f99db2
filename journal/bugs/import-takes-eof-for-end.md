# `import` took a closed connection for the end of its file, and could exit with 0 with nearly nothing imported
State: fixed
Kind: lost data
Found by: an independent tester of the Go client and the command line

**How it showed.** With a seed that closed connections for 3 s, it exited with 0 and the registry had 1 of 10,001 keys.

**Cause.** One field held both the end of the source and the error of `Submit`, and `errors.Is(err, io.EOF)` matched either.

**Fix.** Only the source sets `atEnd`, and only with `io.EOF` itself, so a range that `restore` reads cannot pass for its end either. Any other stop is
an error that names the last line read. It exits with 1 also if a node refused, since 4 would say that the named lines are all that is missing.

**Test.** `TestOnlyTheSourceEndsAnImport`, `TestExitCodesSayWhatWasDone`. The first case now exits with 1 and says where it stopped.

**Cost.** None.
