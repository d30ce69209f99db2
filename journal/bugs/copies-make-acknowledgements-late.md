# Copies after the loss of many machines make other writes late
State: not reproduced
Kind: broken promise
Found by: the run at full size

**How it showed.** After 12 of 240 one-core machines were cut off, their shards got learners. For 20 s of the copying 9% of all acknowledgements were late, and over 1% for about three minutes.

**Tries.** On one machine, a wiped node copied 20 million records under load, on cores at under half speed. No acknowledgement was late during its first 40 s. That has no tunnels, and the values were small.

**A possible cure.** `research/restart/copies-yield-to-the-main-round.patch` has a copy that nobody waits for pause during the main round, which all nodes have together. It has not been measured, so it is not in.
