# A list with CR line ends and one LF was read as one key
State: fixed
Kind: broken promise
Found by: a tester of the clients (a model)
Test: `TestAListWithMixedLineEndsIsRefused`, `TestTextIsTheSameHoweverItWasSaved`

**How it showed.** A file with CR line ends had got a final LF. `get` proved one long key absent, and exited with 0. A PEM file like it gave an error that named no cause.

**Cause.** A CR ended a line only in a file without any LF.

**Fix.** In configs and PEM files every CR ends a line. In a list it could be part of a key, so such a list is refused, with the line's number.

**Cost.** A listed key that has a CR needs `--hex`.
