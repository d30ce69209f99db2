# A purge could delete a provable epoch because the sealers were away
State: fixed
Kind: lost data
Found by: a reviewer (a model), by reading
Test: `TestAPurgeCostsNoEpochForWantOfTheSealers`

**How it showed.** It was not seen on real processes. In the test, a damaged volume has a wrong root for one epoch whose records are sound. With the sealers down, its remnants left that epoch out.

**Cause.** The salvage took any failure to get the root for lasting damage.

**Fix.** It stops, and tries again later, unless every sealer says that it lacks the root.
