# `serve` runs a copy such as `node-1.bak` in place of `node-1` about every second time, and acknowledged writes are lost with the copies
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** With everything stopped, each node's folder was copied to `node-N.bak` beside it, as one might before an upgrade. The copy won the ports
at 13 of 24 starts. `ready` passed and `status` was healthy. Where all three nodes ran from their copies, a write was sealed, and deleting the copies at the next stop left its shard with no replica.

**Cause.** `readProcesses` (`app/registry/machine.go`) takes every folder that has a `process.json`, whatever its name, and does not notice two of one process. The loser fails to bind and is started
again for ever, so it never reaches the check that ends a twin. `probeProcess` (`app/cli/ready.go`) compares only the name that answers. The copy that was meant as a way back is changed too.

**Fix.** `ExpectedOn` decides once for `serve`, `ready` and `renew`. Two folders are rivals if they hold one process or share a port. The one that is named after its process runs,
even while its volume is missing, and `serve` logs the others. Where the names do not decide, the commands fail and name both.
Running only folders that have their process's name would be simpler, but would stop a machine whose folders were renamed.

**Test.** `TestACopyNeverRunsInPlaceOfItsOriginal`. The original case and its control pass.

**Cost.** A copy without a rival, such as one of another machine's process with other ports, cannot be told from a renamed folder, and runs as it did.
