# `remove --force` took a node whose shards had only one other replica, for 6 s after another node had died
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Three seconds after one of four nodes was killed, another was removed, and four shards had no quorum.

The cause, fix, tests and cost are those of [the write that this lost](force-remove-then-one-disk-loses-write.md). On the real programs the removal is now refused.
