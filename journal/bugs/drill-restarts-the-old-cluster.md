# The drill, on the same machines, starts the old cluster again
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestTheDrillAsPrinted`

**How it showed.** The manual's step copied the new folders with `tar --skip-old-files`, which kept every old key and log. The old cluster started, `ready` passed, and publishers got `sealed` for epochs that had just been declared lost.

**Cause.** The drill did not move the old folders away, and nothing in a folder showed the mix, since each new file had the name of an old one. No test ran the drill's own commands.

**Fix.** The drill's first step moves the folders. A recovery also writes `root-log-N` into each process's folder, a name that no earlier folder has. `serve`, `ready` and each process refuse keys of an earlier log beside it.
That covers sealers that have lost only `data/`, and new sealers beside old nodes. The test runs the manual's blocks on the old machines and then on others.
