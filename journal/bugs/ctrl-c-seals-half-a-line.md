# Ctrl-C on `producer | shardroot import -` could replace a good record with half of its value
State: fixed
Kind: wrong answer
Found by: an independent tester of the manual

**How it showed.** In 26 of 200 interrupted imports. `zcat` of a truncated file did the same, with exit code 0.

**Cause.** A pipe whose producer dies ends cleanly, and a last line without its end was taken as whole.

**Fix.** Unless the input is a regular file, a key or value that nothing follows is a bad line. A closing quote does not count, since it may be
the first of a doubled one. A JSON object shows its own end. Waiting for the signal would not help with `zcat`. Files keep the old
rule, since spreadsheets save them so and RFC 4180 allows it; a file that was truncated on disk cannot be told from those.

**Test.** `TestInputThatIsCutAnywhereYieldsOnlyWholeRecords`, `TestExitCodesSayWhatWasDone`. Now 0 of 200.

**Cost.** `cat file | import -` exits with 1 for a table without a last line end, and says what to do. CHANGELOG.md has the step.
