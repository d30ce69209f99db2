# At the full size, the limits do not return after a power cut everywhere while the load lasts
State: not reproduced
Kind: broken promise
Found by: both runs of the full size

**It is not fixed.** It showed in both runs on about 250 machines, and no smaller test shows it yet. Roots resumed in under 20 s, and nothing was lost. But the slowest write took 195 s,
15% of the acknowledgements were late after five minutes, and the hot shard did not recover.

[The second run](../full-size.md#the-second-faults) gave three leads. Half of the returning nodes write ten times as much as the others to catch up. Lookups of past epochs starve
the sealers' log on two cores. Three machines vanished during the faults of the two runs, perhaps for want of memory.
