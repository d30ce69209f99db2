# A node's probe, and the shares of the opening key, took two spellings of a host for two machines
State: fixed
Kind: broken promise
Found by: a model that read the code
Test: `TestAMachineFailsItsProbeOnlyBesideOthersThatPass`, `TestSealersThatShareAMachineKeepEverything`

**How it showed.** A node at `a` passed the probe of its whole machine while its sealer at `A.` was down. Among five sealers, two such names let all three copies of a slice of the opening key lie on two machines.

**Cause.** `machineFault` (`node/api`) and `Custodians` (`net/keyshare`) compared hosts as strings.

**Fix.** Both go by `placement.SameHost`'s rule, as domains do.

**Cost.** In such a registry each sealer now keeps the whole opening key, as it does wherever two share a machine.
