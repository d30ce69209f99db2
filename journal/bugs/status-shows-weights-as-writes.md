# `status` shows the planner's weights as writes
State: fixed
Kind: wrong answer
Found by: comparing `status` with what publishers had sent

**How it showed.** `status --json` and the status page showed 64,480 writes where publishers had sent 2,200 under a kept prefix.

**Cause.** `wire.Load.Writes` served both the operator and the planner. A shard takes few kept writes in an epoch and must split at that rate, so the node
counted each as 20, and each that it refused for overload as 20 too. It also counted a write or a part again whenever its shard gave it back, as
happens to a part in each epoch that does not take it.

**Fix.** `Writes` counts each operation once, when a primary first takes it. The rest goes in `ExtraWeight`, which only the planner adds (`node/intake`).
The sum is the old figure, so shards split when they did. A client's own retry is a new request, and counts again.

**Test.** `TestAKeptWriteIsReportedAsOneWrite`, whose 6 writes were reported as 400. Also `TestAWriteThatIsTakenAgainIsStillOneWrite` and the planner's case "a shard with heavy writes".

**Cost.** One byte for each shard in a report, while it has only plain writes.
