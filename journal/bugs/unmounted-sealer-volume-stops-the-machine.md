# A sealer's volume that was not mounted kept the machine's nodes from starting
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** `serve` exited with "only 0 of 0 sealers are not called lost", though nobody had given `--lost`.

**Cause.** It counted the seats in a folder that had no `process.json`. Reading the code showed more of the kind. An emptied or unreadable `process.json` of any role ended `serve`, and so did a machine's folder that took no lock file.
A process on a read-only disk exited at each start, so no alert could name the disk, and one that was past a quota or out of inodes showed free bytes.

**Fix.** `serve` runs the rest beside any folder that it cannot read, and starts that one when it can. A process that its disk keeps from starting stays up, answers only monitors, and goes on when the disk takes writes.
Each scrape tries to make a file in the data folder, and reads the neighbours' folders. Two alerts name the host and the folder. A supervisor's port for that was not built, since every machine would need one more port and one more target.

**Tests.** `TestAMachineRunsOnWithoutAnyOneOfItsVolumes` and `TestADiskThatRefusesWritesIsNamedAndStopsNoOtherProcess`, each for a node, a sealer and an archive. No quota was tried, as its error takes the path of a lack of inodes.

**Cost.** One small file is made and removed in each scrape, with no fsync.
