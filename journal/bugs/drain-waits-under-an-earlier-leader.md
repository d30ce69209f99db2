# A drain never ends while a sealer of the earlier release leads
State: fixed
Kind: hang
Found by: a model that tested the fixes of the operator's commands

**How it showed.** During a rolling upgrade, `drain` asked an upgraded sealer while an earlier one led. The node emptied, but the command went on waiting, and blamed nodes that were down, though none was.

**Cause.** It [waits for the node to leave the keepers](removing-drained-nodes-stops-roots.md), and a leader of the earlier release never drops a drained one.

**Fix.** Under such a leader, a drain ends if the keepers that answer have a quorum without all draining nodes. Otherwise switching those off would stop the roots, so it says to upgrade the sealers or remove the node.

**Test.** `TestUnderAnEarlierLeaderADrainEndsIfRootsCanDoWithoutAllWhoDrain`.

**Cost.** In format 4, the sealer asks the others for their releases while an empty, draining node is a keeper. Speed was not measured.

**Since then.** [No sealer of an earlier release runs beside a later one](../one-format.md), so this rule and its test were deleted.
