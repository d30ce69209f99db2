# `serve` runs a copy such as `node-1.bak` in place of `node-1` about every second time, and acknowledged writes are lost with the copies
State: open
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** With everything stopped, each node's folder was copied to `node-N.bak` beside it, as one might before an upgrade. The copy won the ports
at 13 of 24 starts. `ready` passed and `status` was healthy. Where all three nodes ran from their copies, a write was sealed, and deleting the copies at the next stop left its shard with no replica.

**Cause.** `readProcesses` (`app/registry/machine.go`) takes every folder that has a `process.json`, whatever its name, and does not notice two of one process. The loser fails to bind and is started
again for ever, so it never reaches the check that ends a twin. `probeProcess` (`app/cli/ready.go`) compares only the name that answers. The copy that was meant as a way back is changed too.

**Test.** The tester's script, among the known issues. It starts each machine until the copy has won. The control keeps the copies elsewhere.
