# One bad sector inside the WAL made a node restart for ever
State: fixed
Kind: hang
Found by: an independent tester of churn and failed reads

**How it showed.** In the simulation a node ended itself 90 times in a minute, each time saying that the disk now gave what it had not at the start.

**Cause.** The start reads 256 KiB at once, and notes where the failed read began. The probe read only up to that byte. If a file system fails
the whole read for one sector, and does not cut it short, that byte is sound.

**Fix.** The probe reads the segment as a start does, and must get further five times in a row.

**Test.** `TestABadSectorInsideTheWALCostsNoFurtherStart` in the simulation.
