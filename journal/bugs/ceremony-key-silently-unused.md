# A registry without the ceremony's key passed `ceremony verify` under `SHARDROOT_CONFIG`, and `dev --key` ignored the key
State: fixed
Kind: security
Found by: an independent tester of the manual

**Cause.** `verify` looked only at `--config`, and did not say whether it had compared. `dev` compared most flags with a cluster that exists, but not `--key` or `--sample`.

**Fix.** `verify` takes the flag or the variable, and says what it compared. It leaves out the default config, which nobody named. `dev` compares the key's manifest, and a
digest of the sample that it now keeps.

**Test.** `TestGuardsThatWereAskedForHold`. Both of the first cases are now refused.

**Cost.** `dev --sample` refuses a cluster of an earlier release, which has no digest.
