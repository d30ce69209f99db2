# With a witness that took longer than an epoch, a watch fell ever further behind, and then skipped changes
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**Cause.** Each step began by asking for the latest root, and so waited for the witness, though the client held a cosigned log with the next epoch in it.

**Fix.** A watcher asks for the latest only when it has passed the last that it knew, or needs to skip.

**Test.** `TestAWatchThatIsBehindDoesNotWaitForTheLatestRootAtEachStep`. With a witness that takes 4 s, it now stays within two epochs of it, and skips none.

**Cost.** None. It saves a request for each step of catching up.
