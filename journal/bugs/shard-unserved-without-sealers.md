# After a power cut, one shard was served by no member until a sealer returned
State: open
Kind: broken promise
Found by: seed 902417 of the simulation with merges

**How it showed.** All sealers and five nodes of six lost power, and only the nodes came back. Ten seconds later no member of one shard of eight proved a read. All was well once the sealers were up. Nothing was lost, and no answer was wrong.

**Cause.** It is not known. One member lacked the shard's slice of the opening key. The test excuses a member that waits for a sealer because it has logged batches which may have been sealed, and here it excused all three.

**Test.** `TestEveryShardIsServedWhileNoSealerIsUp` replays that seed, and is expected to fail. A change to the protocol's messages may hide the bug from it.

**A second seed fails, and has no test of its own.** In seed 901289 of `TestSeedsWithAids`, the one node that had an old epoch refused it 3.3 s after the faults had ended, saying that no sealer had answered.
By reading `node/reads/ask.go`, a request from before had just timed out, and the node then asks no sealer for a second. We did not confirm that it proves the epoch afterwards.

Of about 17,400 seeds of f68a0087, these two failed, and a third whose check had missed that most of the sealers' clocks were wrong.
