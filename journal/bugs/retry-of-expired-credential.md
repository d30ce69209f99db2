# `put --retry-of` printed `refused` for an applied write, if the credential had expired meanwhile
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client and the command line

Cause, fix and test are those of [the retry that could not be sent](retry-of-exits-refused.md). It now prints `unknown` with the reason `forbidden`, and exits with 6.
