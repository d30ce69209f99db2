# `put --retry-of` exited with 4 and said "nothing was written" of a write that was in the registry
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client and the command line

**How it showed.** The retry was made while the nodes were up and the sealers were not.

**Cause.** An error of `Client.Write` means that this call sent nothing. The command took it to speak for the earlier attempt too.

**Fix.** `writeOne` in `app/cli` is the one place that turns such an error into an outcome. Under `--retry-of` that is `unknown`, with the same id.
An id of zeros, which the library reads as no retry, is wrong usage.

**Test.** `TestExitCodesSayWhatWasDone`. The first case now exits with 6.

**Cost.** None.
