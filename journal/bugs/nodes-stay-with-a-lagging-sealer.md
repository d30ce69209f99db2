# Nodes never left a sealer that fell behind gradually, so one slow follower took shards out of service
State: fixed
Kind: hang
Found by: an independent tester of the sealers

**How it showed.** What one follower received was delayed a little more in each epoch, up to 8 s. Its nodes stayed four epochs behind, puts took 10 to 28 s, and `status` showed 3 of 3 sealers up.

**Cause.** A node judges its home by the time between notices, and the follower did not know that it was behind.

**Fix.** A follower that lags by more than an epoch, and at least a second, gives no notices, so its nodes move. Word of later epochs is as late as the log, so it also goes by
the round trip to its leader. Past 4 s it is [not ready, and counts as down](sealer-with-hung-disk-counts-as-up.md). Letting nodes judge by their peers' pulses would have let one liar move them.

**Test.** `TestNodesLeaveASealerThatFallsBehindSlowly`. On the real programs the puts are now sealed in time.

**Cost.** A node that can reach only such a sealer gets no notices, where it got late ones.
