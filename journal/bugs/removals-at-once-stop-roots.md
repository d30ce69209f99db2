# Removals at the same moment stop the roots in format 4
State: open
Kind: hang
Found by: a model that tested the fixes of the operator's commands

**How it showed.** In a registry that was not yet finalized, three empty nodes of six were removed at once. All three commands succeeded, and no root came afterwards.

**Cause.** Each removal was checked while the other two keepers still counted. [The ledger's rule against that](removing-drained-nodes-stops-roots.md) holds only in format 5.

**Fixed in part.** The sealer that was asked offers one removal at a time, and checks it again if the committee has changed. Removals that come through different sealers at the same moment can still all pass.

**Left to try.** The leader should propose no keeper's removal while another, or a change of the committee, is under way.

**Tests.** `TestARemovalIsNotOfferedIfTheKeepersHaveChangedSinceItsCheck`, and `TestRemovalsAtOnceStopNoRootsInFormatFour`, which is expected to fail.

**Cost.** No format changed, and speed was not measured.
