# A node that was killed during a repair came back without a value, and counted as whole
State: fixed
Kind: broken promise
Found by: an independent tester of the store

The kill fell between two writes of one record of the log. The replay took the record's rows though its values were cut off. After a
commit the WAL writes such rows again, but a repair has no WAL, and the next one compared only keys and hashes.

The replay now skips a record that the file does not hold in full. A power cut can also leave zeros in a record of full length, so a
repair checks the values of the rows that are newer than the shard's last step.

Test: `TestAValueThatACrashToreIsFetchedAgain`. The script now gets the value from the repaired node alone.
Cost: a repair that follows one that was cut short reads the values which that one stored.
