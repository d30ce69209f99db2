# In a partial outage, commands called a sound backup false and advised an old epoch
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAnUnreadableObjectIsNoFalseBackup`

**How it showed.** Three in ten of a bucket's objects gave 503 for 45 s. After 15 s, `verify-export` and `init --from` said "does not verify", exited with 5, and advised `--epoch 0`. A recovery that followed the advice would have given up every record.

**Cause.** An unreadable object counts as damage, so that another archive's objects can stand in for it. The final error did not tell the two apart.

**Fix.** They exit with 1, and say to run the command again once the server is well. They name the older epoch only for an object that is lost for good.

Waiting for ten minutes, as in a whole outage, was the other choice. It would delay every recovery from a bucket that has lost one object and has a second copy.
