# After `kill -9` and a long absence, a resumed watch never reported the delete of a key that it had printed
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client and the command line

**Cause.** It printed a step and then saved. Past the window the step could not be proven again, and in the net difference from the saved epoch a key that came and went is no change.

**Fix.** The state is saved first, together with the steps that lead to it. After each step is printed, one byte is appended to the file and synced. So a resume prints
what is left from the file, and repeats at most one step, which changes no copy. Repeating all the saved steps would have left a copy with later changes under an earlier
epoch's name. A large state is still saved only a tenth of the time, and its steps wait for that. A file without steps has the old format, so both releases' files resume.

Two watches on one file could each overwrite the other's, so it now has a lock beside it. The libraries leave saving to the caller, whose copy and state must go together.

**Test.** `TestAWatchThatIsKilledWhilePrintingRepeatsThatStep`. In the first case the copy now matches the registry.

**Cost.** One more fsync for each step, and a step is printed only after a save. `ParseWatchState` cannot read the file of a watch that is running or was killed.
