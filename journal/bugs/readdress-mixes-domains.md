# `readdress` could put two replicas of a shard, or two sealers, on one machine
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test of the ledger, and with the real commands: `readdress` moved a machine onto the host of another, whose ports differed, and exited with 0. Each process kept its failure domain, so nothing would ever part their replicas.

**Cause.** [A host is held to one domain](early-invitation-splits-a-machine.md) at `init` and at a join, but `Ledger.readdress` looked only for a clash of ports.

**Fix.** `placement.CheckMove` refuses a host that has a process of another domain. To give the process that host's domain instead would break the rule for the shards that it has.
A host with several domains, as under `dev`, stands in for several machines, so moves from it and to it are free. Entries of earlier releases replay unchecked.

**Test.** `TestAProcessCannotMoveOntoAHostOfAnotherDomain`.

**Cost.** Two machines that swap addresses need a third name in between, also if their ports differ.

**Later.** A tester got past the check with `::ffff:127.0.0.3` for `127.0.0.3`. Hosts that are IP addresses are now compared as addresses (`TestAnAddressIsOneHostInEverySpelling`).
