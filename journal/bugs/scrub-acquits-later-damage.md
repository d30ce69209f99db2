# A scrub cleared a volume in which damage had just been found
State: fixed
Kind: lost data
Found by: the authors (models), from a lead that came of reading the code
Test: `TestAScrubDoesNotAcquitWhatAReadHasFoundBehindIt`

**How it showed.** In a test, a reread found a bad block in a part that a running scrub had passed. The scrub then ended, and the volume counted as sound, so it could vouch for the removal of the last good copy.

**Cause.** A pass without an error cleared every failed read, even one from after its start.

**Fix.** A volume counts its failed reads, and a pass clears it only if there was none meanwhile.

**Cost.** A read that fails once during a scrub is cleared by the next.
