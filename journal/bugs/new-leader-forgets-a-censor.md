# A new leading sealer handed a censor its shards back
State: fixed
Kind: security
Found by: a model, reading the code

**Cause.** Bans were only in the leader's memory.

**Fix.** They are entries of the sealers' log, and `drain --undo` lifts them.

**Test.** `TestANewLeadingSealerRemembersACensor`, which fails without it.

**What it cost.** Entries and snapshots of format 5 have a list of bans.
