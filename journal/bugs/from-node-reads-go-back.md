# Reads with `FromNode` went back in time if the client had no shard map
State: fixed
Kind: wrong answer
Found by: an independent tester of the Go client

Floors live in the map's routes, and without a map none applied. The highest floor of any key now stands in (`router.floorOf`). See [the definition of the latest](retired-sealers-pass-as-latest.md).

Test: `TestReadsFromNamedNodesNeverGoBack`. The tester's script and its control now pass. Cost: none.
