# Nodes that lacked descriptors for a few seconds called intact replicas damaged, and threw away sealed batches
State: fixed
Kind: lost data
Found by: an independent tester of the other testers' leads

All three replicas failed to open the next part of the opening key for the same batch, and each took that for damage. The batch before
was attested and then sealed, but no store had it. Each replica waited for a repair from the others, shed the batch from memory, and
lost it with the next checkpoint.

There were three mistakes, and each is fixed by itself:

- An error of the machine or of the opening key is tried again, in a computation, a load and a check. The store and the WAL no longer end
  the process when they cannot create a file for want of a descriptor, and hold their folders open for syncs.
- A replica never sheds a batch that it has logged and its store lacks, so each checkpoint logs it again.
- A replica whose repairs have failed for 2 s, doubling up to 32 s, loads its own store again if its batches lead to the sealed cut. It
  replays them before its pages are checked, so that its store has the cut even if the check fails. Going back at once was not done,
  since a replica that really is damaged would then never wait for a peer whose store lags.

Tests: `TestReplicasThatNoPeerCanRepairGoBackToTheirOwnBatches`, `TestCallsThatFailForAWhileLoseNothing`,
`TestACommitThatLacksADescriptorCanBeRepeated`. The script lost 3 of 32 shards before the change, and none after it.
Cost: a damaged replica holds its logged batches in memory until it is repaired, and a node keeps two more descriptors.
