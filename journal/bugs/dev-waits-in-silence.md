# `dev` waited for ever, in silence, beside an emptied node
State: fixed
Kind: hang
Found by: a tester (a model), on real processes

**How it showed.** A local cluster of three nodes was stopped, and one node's data was deleted. `dev` then printed nothing and never became ready.

**Cause.** The sealers now [wait for the operator](old-sealers-and-one-empty-node-fork.md) there, but `dev` did not show that, and had no `--lost`.

**Fix.** It says every ten seconds what the sealers wait for, and takes `--lost`.

**Tests.** `TestDevSaysThatItWaitsBesideAnEmptiedNodeAndTakesTheWord`.
