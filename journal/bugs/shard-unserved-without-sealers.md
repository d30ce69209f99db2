# After a power cut, one shard was served by no member until a sealer returned
State: open
Kind: broken promise
Found by: seed 902417 of the simulation with merges

**How it showed.** All sealers and five nodes of six lost power, and only the nodes came back. Ten seconds later no member of one shard of eight proved a read. All was well once the sealers were up. Nothing was lost, and no answer was wrong.

**Cause.** It is not known. One member lacked the shard's slice of the opening key. The test excuses a member that waits for a sealer because it has logged batches which may have been sealed, and here it excused all three.

**Test.** `TestEveryShardIsServedWhileNoSealerIsUp` replays that seed, and is expected to fail. A change to the protocol's messages may hide the bug from it.
