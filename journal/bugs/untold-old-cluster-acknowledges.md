# An old cluster that nothing tells of a recovery acknowledges writes that are lost
State: open
Kind: lost data
Found by: the model that wrote the hand-over
Test: `TestKnownAnOldClusterThatNothingTellsAcknowledgesNoWrite`, and `TestWhoeverKnowsTheHandoverStopsTheOldCluster` for what is closed

**How it showed.** Only the old archive could tell the old sealers of a hand-over, and it looked once a minute. Without it they sealed for ever, even beside clients that knew better.

**What was closed.** The archive looks in every beat. `init --from` shows the hand-over to the old seeds, and any client that knows it shows it to each old node that it meets. The node tells the sealers, and all of them stop for good.

**What is open.** An old cluster that reaches no bucket, and meets nobody who knows, acknowledges writes to clients that know no better. Those clients are told of the loss when they reach the new cluster.

**Why it is open.** Take two histories in which the cluster loses power and returns without its archive. In one the operator has recovered the registry meanwhile, and in the other not. No message differs, so the cluster acts alike in both.
To stop it, sealing would have to wait for a lease from the bucket. Then a dead archive or an outage of the bucket would stop every registry that has recovery keys. That is a trade-off, and no proof that nothing can fix it. A cheaper part would be to ask the bucket or the operator only after all sealers have restarted, which was not built either. [The design](../ending-the-old-cluster.md) has the options.
