# An archive reported epochs that it had written to a deleted file
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestNoEpochIsReportedFromADeletedFile`

**How it showed.** A running archive's log was deleted. It went on reporting new epochs, the nodes let those go, and a kill then lost them.

**Cause.** Pebble writes to the file that it has open, and nothing looked at the folder.

**Fix.** After each epoch's sync, the volume checks that its logs, tables and manifest are still in place. A flush makes up for a log. Otherwise the volume counts as damaged, and the epoch goes to a new one.

**Cost.** One listing of the volume's folder for each epoch. The time was not measured.

**Since then** that code has gone. An index is [pulled again from its objects](../buckets.md#the-index-is-disposable), and the tests require that.
