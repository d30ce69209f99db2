# Removals at the same moment stop the roots in format 4
State: fixed
Kind: hang
Found by: a model that tested the fixes of the operator's commands

**How it showed.** In a registry that was not yet finalized, three empty nodes of six were removed at once. All three commands succeeded, and no root came afterwards.

**Cause.** Each removal was checked while the other two keepers still counted. [The ledger's rule against that](removing-drained-nodes-stops-roots.md) holds only in format 5.

**Fix.** In format 4 the leader proposes no keeper's removal while another, or a change of the committee, is under way. The sealer that was asked checks a removal again if the committee has changed.
It also offers one removal at a time, which helps under a leader of the earlier release. Such a leader still takes removals that come through different sealers at once.

**Tests.** `TestRemovalsAtOnceStopNoRoots` and `TestARemovalIsNotOfferedIfTheKeepersHaveChangedSinceItsCheck`.

**Cost.** A removal that is held back is offered again after a second. No format changed, and speed was not measured.
