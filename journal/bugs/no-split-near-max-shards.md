# Close to --max-shards, a shard at three times --split-writes did not split, though a number was spare
State: fixed
Kind: broken promise
Found by: an independent tester of the shards

**How it showed.** With 16 of 17 numbers used, a shard at 600 writes a second stayed whole under `--split-writes 200`.

**Cause.** Once under a quarter of the numbers were spare, every threshold rose. That was meant for ascending keys, which would spend all numbers on their first records.

**Fix.** The thresholds rise only for a shard whose writes are all at one place. Others split as the manual says until no number is left, the neediest first. The manual now has the exception.

**Test.** `TestTheLastNumbersAreSpentOnShardsThatNeedThem`. The original case and its control pass.

**Cost.** The last numbers go sooner.
