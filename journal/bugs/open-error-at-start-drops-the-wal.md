# An open that failed while the nodes started made them throw away sealed batches from intact WALs
State: fixed
Kind: lost data
Found by: an independent tester of the other testers' leads

A load that failed for any reason but a missing slice was never tried again. The shard waited for a repair, which no store could give,
and shed its batches meanwhile. [lack-of-descriptors-loses-shards.md](lack-of-descriptors-loses-shards.md) has the fix and its cost.

Test: `TestAStartThatLacksDescriptorsKeepsItsWAL`. The script lost 19 of 32 sealed records before the change, and none after it.
