# `status` failed while a sealer led that had been readdressed and had not moved yet
State: fixed
Kind: broken promise
Found by: an independent tester of the sealers

**How it showed.** Once unused connections had closed, `status` exited with 1, although roots came on time.

**Cause.** The leader dials the others itself, and so went on leading. Its view of the cluster must be asked for by a call to its recorded address.

**Fix.** Each follower calls its leader every 4 s, which also keeps that connection open, and complains from the second failure in a row. A leader gives way when all that it hears
have complained, at most once a minute.

**Test.** `TestLeaderThatCannotBeCalledGivesWay`. On the real programs `status` now works.

**Cost.** One small call in 4 s from each follower.
