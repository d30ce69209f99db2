# Nodes that were drained during an upgrade became keepers again, and switching them off stopped the roots
State: fixed
Kind: hang
Found by: a tester (a model)

**How it showed.** Four nodes of eight were drained under an upgraded leader. A sealer of bcc03b26 then led, and took them back as keepers. Once they were off, sealing waited for one of them.

**Cause.** A drain [went by the present leader's release](drain-waits-under-an-earlier-leader.md). In format 4 any sealer may come to lead, and may be put back to the earlier release.

**Fix.** In format 4 a drain ends only if the committee that the earlier release would choose has a quorum without the draining nodes.

**Cost.** Until an upgrade is finalized, draining about half of a small registry's nodes waits, and says to remove them or to finalize.

**Since then.** [No sealer of an earlier release runs beside a later one](../one-format.md), so this rule and its test were deleted.
