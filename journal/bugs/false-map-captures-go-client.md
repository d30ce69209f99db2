# One node's false shard map kept a Go client from the honest nodes for as long as it lived
State: fixed
Kind: hang
Found by: an independent tester of the guards

The map gave every node the liar's URL. A bad proof or a final refusal ended the read in its first round, before any seed was asked, and nothing replaced a map of a higher version.

Marking bad proofs as passing is too little: a false map can list more holders than a round asks, or six that stall. So the seeds have a turn of their own
(`client/seeds.go`), when the rounds have failed or a third of the read's time is gone. Each seed leads to up to eight nodes, and no other can use that up.
If that turn succeeds, a seed replaces the whole map. So it does when a shard has decided no write for 5 s, whatever its primary says, since a false map captured writes too.
The source of the doubted map is asked last, and for a minute if it ran ahead of the seed's.

Tests: `TestAFalseMapKeepsNoReadFromTheSeeds`, `TestAFalseMapKeepsNoWriteFromItsPrimary`. The tester's script and its control now pass.
Cost: a read that fails asks up to twelve seeds first, and waits up to 3 s for a silent one. A client whose writes are stuck fetches the whole map every 3 s.
