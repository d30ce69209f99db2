# Steady transactions held up every drain and rolling restart
State: fixed
Kind: hang
Found by: an independent tester of transactions

**How it showed.** On real processes with 20 transactions a second, `ready` still waited after five minutes, always for the newest epoch. In the simulation a former holder was never released.

**Cause.** A node reports its gaps as soon as a notice comes, and computes the notice's commit batch only afterwards. So in each epoch in which a shard took a transaction, all its members said that they
lacked that epoch, and any holder that was unsure or silent might have had the last copy. The seeded runs stop their clients before they require anything to settle.

**Fix.** A replica that lacks only the computing of its commit batch reports no gap.

**Test.** `TestAMoveEndsThoughEveryEpochHasACommitBatch` in the simulation.
