# If one old root was lost, neither of two dead sealers of five could be replaced
State: fixed
Kind: broken promise
Found by: an independent tester of restarts

**How it showed.** One old root was damaged on every sealer, and then two died. `join` was refused for both seats, since the other three were not ready.

**Cause.** The [guard of a replacement](second-replacement-passes-the-guard.md) excused a lack only if the one sealer to be replaced was its only source. A lack with two sources named none.

**Fix.** A `wire.Lack` names all its sources, for roots, shard tables and slices of the opening key alike. The guard excuses it if the sealer to be replaced and every source are silent.
One that answers still holds the replacement up.

**Test.** `TestWhatOnlyTwoDeadSealersMayHaveKeepsNeitherSeatEmpty`. In the rerun the dead sealer's seat was filled.

**Cost.** The sealers' answer about readiness has changed. They are not `ready` until both seats are filled.
