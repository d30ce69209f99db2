# With witnesses in the config, a sound bucket is called a bad proof
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAWitnessOfLostEpochsGoesOnWithTheNewLog`

**How it showed.** `verify-export` and `restore` exited with 5 on the archives' backup whenever the config required a witness, though `init --from` took it.

**Cause.** They judged its root like an export's. But an archive stores each root as it is sealed, before any witness has seen it.

**Fix.** For the archives' backup they say that no witness was checked, and go on. `--witness` on the command line is refused as something that cannot be done, and `--root` compares the backup with a root that was witnessed.
