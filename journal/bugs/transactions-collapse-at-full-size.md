# At the full size, 10,000 transactions a second nearly all fail
State: not reproduced
Kind: broken promise
Found by: the third run of the full size

**It is not fixed, and its cause is unknown.** In [one run of 30 s](../full-size.md#the-third-faults) at `ccbcd1f9`, just after the registry had recovered from its faults, 4,853 of 300,000 transactions were sealed.
Another 44% were refused as `conflict` and 27% as `overloaded`, and 27% ended unknown. No answer was wrong.

Sealing of them all but stopped after 4 s, though the nodes were only a quarter busy. Primaries lost a shard 97 times for failing to offer a transaction.

Older builds sealed that rate [on 32 larger nodes](../full-size.md#the-plain-shape-on-128-cores), before transactions could be appealed. They never ran it on 246 dense ones, so this may or may not be a regression.
