# Archives that are all damaged in one shard's page list do not mend those epochs
State: open
Kind: lost data
Found by: the authors, by reading

**How it shows.** One archive loses the step of epoch 3, which added pages, and the other that of epoch 6. Neither loses a row. A third archive can copy epoch 6 from neither, though together they have every step.

**Cause.** [A page list comes from one source](../mending-archives.md), which makes it from its own steps (`replay` in `archivist/volume/epochs.go`). The first archive has the edits of epoch 6, but gives none, since it cannot make the list.
It could send them as they are stored, as the receiver checks the result against the commitment. No fix has been tried.

**Test.** `TestArchivesThatHaveLostDifferentStepsOfAPageListGiveEveryEpoch` is expected to fail. Its control, in which no lost step adds a page, gives every epoch.
