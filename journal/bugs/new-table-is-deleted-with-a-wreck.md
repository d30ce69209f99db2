# A sound table is deleted in place of a damaged one
State: fixed
Kind: lost data
Found by: the simulation, in 3 of 3,000 new runs of `TestCallsThatFailForAWhileLoseNothing`
Test: `TestNoTableGetsTheNumberOfOneThatWasCutShort`

**How it showed.** After its disk had healed, a node found one of its tables gone, and had to restart and repair. No release had this.

**Cause.** A table that is shorter than its name says is kept until the mend is over, but its number was not counted as taken. A replay wrote the same rows under the same number, and so the same name.
The end of the mend then deleted that file.

**Fix.** The number counts before the size is checked. On b0a3b634 the three runs pass with only this change.

**Cost.** None.
