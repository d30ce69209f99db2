# With every sealer down, a node that had restarted could not prove epochs from before its restart
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

**How it showed.** After a rolling restart and the loss of all three sealers, `get`, `range` and `get --epoch` all exited with 4.

**Cause.** There were two. No node had the map, which is [fixed](no-reads-without-a-cached-map.md): latest reads now succeed. But a proof also needs the sealers' opening of the top
levels for its epoch. A node kept those of the window only in memory, and asked a sealer for any from before its start, past its memory, or pinned.

**Fix.** `Service.KeepPast` writes each provable epoch to a file in `data/past`, beside the loop and within a second: its signed root, and each shard's deed, cut and opening.
It stores the sealers' answers about pinned epochs too, and fetches the epochs that the node missed. A reader tries memory, the file and then a sealer. The folder is a cache that is never synced.
Each read of a file checks the root's signatures and the opening, and a file that fails is fetched again. Four readers use it at once, and leave a disk that takes 1.5 s.

Fetching the whole window after each start needs no disk, but a sealer adds up every shard to recall an epoch, and a window that outgrows memory would still have needed it.

**Limits.** A node that starts while no sealer is up serves nothing, as before (R11). An audit needs a sealer, since no node has every shard's commitment. All nodes together
ask for at most 50 missed epochs a second, and for fewer with over 200 shard numbers, so a large registry relies on the other holders for those.

**Test.** `TestEveryProvableEpochAnswersWithoutSealers`, `TestCutsThatAreFetchedApartAreAllKept`, `TestAStoredEpochThatIsWrongIsNotServedAndIsMended` and
`TestAllNodesTogetherAskForLittleOfThePast`, which counts 22 requests for 5 without the pacing. The tester's script and its control pass. The simulation does not call `KeepPast`.

**Cost.** A node writes one file and deletes one in each epoch, of 64 bytes for each point of each replica's opening, and the deeds. Reads that memory answers are unchanged.
