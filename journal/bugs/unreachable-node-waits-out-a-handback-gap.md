# A node that has restarted a few times keeps its primaries for minutes after clients can no longer reach it
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Once, in a random run: a node restarted five times in two minutes, and then came back at an address where no client found it. It still led six shards 100 s later, and the one writer was stuck on them.
Two retries without the earlier restarts relieved it in 15 s. With four restarts, each just after it had its shards back, and then a `readdress` to where it does not listen, it led for 64 s.

**Cause.** A shard's handbacks are spaced by a gap that doubles, up to 256 epochs, while they do not last (`sealer/plan.go`). Every change of a living primary is a handback,
so the gap that one member had earned also kept the shard from leaving that member. The same held up the relief of a slow, faulty or draining primary.

**Fix.** The gap counts only against the member that earned it, and not at all while the primary is unreachable or faulty. The least gap of four epochs stays. The same run now takes 14 s.

**Test.** `TestHandbacksThatDidNotLastHoldUpNoOtherMember` and `TestHandbacksThatDidNotLastKeepNoUnreachablePrimary`, one for each condition.

**Cost.** While the only member that can lead is unfit, a preferred one that cannot keep the shard is tried every four epochs.
