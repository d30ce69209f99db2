# Archives that were all damaged in one shard's page list did not mend those epochs
State: fixed
Kind: lost data
Found by: the authors, by reading

**How it showed.** One archive lost the step of epoch 3, which added pages, and the other that of epoch 6. Neither lost a row. A third archive could copy epoch 6 from neither, though together they had every step.
The same held for an epoch's table of shards, and for a page in the first epoch of a copy.

**Cause.** Each of those came whole from one source, which made it from its own records.

**Fix.** If no source gives one, it is [pieced together](../mending-archives.md#what-no-copy-has-whole) from the newest records that any volume has left, and checked against the root as before.

**Test.** `TestArchivesThatHaveLostDifferentStepsOfAPageListGiveEveryEpoch`, and `TestWheneverTheCopiesTogetherHaveAnEpochItIsServedInTheEnd`, which takes `-seeds`.

**Cost.** Format 5: one more request among archives, which carries records as volumes store them. It is sent only after damage has failed the others. The time was not measured.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
