# `ready` ignored the epochs in which an archive lacks a shard
State: fixed
Kind: lost data
Found by: the authors (models), from a lead that came of reading the code
Test: `TestAnArchiveIsNotReadyWhileAnotherMayHaveMoreOfAPartialEpoch`, `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt`

**How it showed.** In a test, two archives lacked different shards of some epochs. One was ready before it had copied what only the other had.

**Cause.** Both the archive and the sealers counted only complete epochs, since reports do not say which shards are lacked.

**Fix.** An archive is a source of a partial epoch until it has said that it has no more of it, and [the sealers ask](../departures.md#archives).

**Cost.** After its start, an archive is ready only once it has asked about each partial epoch.
