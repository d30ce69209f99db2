# A replica that had missed some notices pruned pinned epochs when they left the window
State: fixed
Kind: lost data
Found by: an independent tester of losses

A backup was cut off from the sealers for nine epochs. It proved three of them that were pinned afterwards, and later refused one or two.

It stores such batches under the date of the next cut that it hears of, and pruning found a pin's step by date. The node now asks a sealer for
the cut, and the store keeps that batch. Until then it keeps each step that could be the one. See [Copies of the past](../pins.md).

`TestAReplicaKeepsAPinWhoseNoticeItMissed` and `TestAPinKeepsAStepThatIsDatedLate` show it. In the rerun the backup kept all three.
