# A first copy or a silent shard that takes over half the hold leaves a gap in an only archive
State: open
Kind: lost data
Found by: a reader of the manual (a model), as the remainder of [an earlier fix](long-hold-fills-memory.md)
Test: `TestKnownAShardIsAwaitedForTheWholeHold`, `TestKnownAFirstCopyMayTakeTheWholeHold`

**How it shows.** A shard's nodes return with all their epochs when a quarter of the hold is left. The archive has given those epochs up by then, and the nodes have been let drop them. A new archive whose first copy takes as long lacks the shards that it had not finished, for each epoch until it has them.
Those epochs of those shards can never be proven again. No live record is lost, and `archives` reports the gap.

**Cause.** An archive holds the window from one epoch, for all shards. When the hold passes, the whole window goes at once. So `follower.pull` and `follower.beginProbe` give a shard up half way there, which leaves the other half for catching up with the rest.

**Why it is open.** No change was built. These were weighed by reading:

| Option | Against |
|---|---|
| Give up later than half way | It moves the bound and does not remove it. A follower that is behind then loses every shard's epochs in place of one's |
| Count the hold from an archive's last progress, so that a copy may take any time | The sealers' ledger decides that, and all sealers must decide alike, so it needs a new format |
| Hold the window for each shard by itself | It needs a new format too. But nodes that are down take no writes, so their epochs could then be held for any time |
