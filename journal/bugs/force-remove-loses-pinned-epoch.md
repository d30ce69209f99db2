# `remove --force` took the last copy of a pinned epoch without a word
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

Three nodes were drained while an epoch was pinned, and then removed by force. `pin` still listed the epoch, and nobody could prove it.

New members had no history, and the guard asked only for the newest cut. They now copy the pins. The guard also wants two other copies of each
pin that the node may have, and one of each epoch of the window. See [Copies of the past](../pins.md).

`TestANodeIsKeptForThePastThatOthersLack` and `TestForcedRemovalGoesByReportsThatFollowIt` show it. In the rerun the epoch stayed provable.

A removal can now be refused for up to a window. If a dead node had a pin's last copy, it takes `unpin` first.
