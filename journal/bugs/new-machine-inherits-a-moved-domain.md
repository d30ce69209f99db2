# A new machine at a readdressed machine's old address silently takes its domain and site
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After `readdress A B`, a machine that was invited at A joined in the domain and site of the one at B, wherever it stood. Another `--site` was refused as a domain in two sites.

**Cause.** A domain is by default named after its host, and keeps the name when the machine moves.

**Fix.** `invite` and `join` refuse to default to a domain that only other hosts are in, name the machine that has it, and ask for `--domain` (`placement.LocateJoiner`).

**Options.** A fresh name, made up silently, would need no flag. But the ledger cannot tell a new machine from the moved one under its other address, or from a host whose guests were given its name as their domain,
and in those cases two replicas would fail together.

**Test.** `TestANewMachineDoesNotInheritTheDomainOfOneThatMovedAway`.

**Cost.** Such an `invite` needs `--domain`.
