# Two exports to one prefix both say ok, and leave a mix of two epochs
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestTwoExportsToOnePrefixShareOneEpoch`

**How it showed.** Two jobs began 0.15 s apart, with a seal between them. Each put its own manifest, both wrote the same names, and `verify-export` then failed.

**Cause.** A folder has a lock, and a bucket was thought to need none.

**Fix.** The jobs [agree on one manifest](../recovery-plan.md#one-winner), as recoveries do on a hand-over. The one that loses goes on with the other's epoch, or fails if it has named another.
