# `readdress` onto another machine of the registry leaves shards with two replicas on that machine
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A machine was given up, and its node moved to another of the registry's machines, on other ports. `readdress` exited with 0 and said nothing. Four of eight shards then had two replicas on that host for good,
`status` called them whole, and they lost their quorum when that one machine stopped. [The manual](../../docs/operations.md#create-it) says that a host is in one domain.

**Cause.** `Ledger.readdress` (`sealer/ledger/amend.go`) keeps the domain and checks only that the ports are free. It does not call `locate`, as `invite` and `join` [now do](early-invitation-splits-a-machine.md).
By reading, `placement.Locate` then takes the host for one that stands in for several machines, and lets an invitation put a third domain on it.

**Test.** The tester's script, among the known issues. In the control the node moves to a new machine.
