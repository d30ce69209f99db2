# A node invited onto a machine could count as another failure domain, so shards got two replicas on one machine
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After `readdress`, a second node on that machine was in the domain of its new name, and the first in that of its old. Stopping the machine took several quorums.

**Cause.** `invite` made the default domain from the host's name alone. So a machine whose domain came from `--machines` had the same fault.

**Fix.** `Machine.Among` gives a new process the domain of those on its host, and the site of its domain, unless the flags name others. A host with several domains, as under `dev`, has none to give. [`placement.Locate`](early-invitation-splits-a-machine.md) has since taken its place.

**Test.** `TestANewProcessJoinsItsMachinesDomainAndSite`. The original case and its control pass.

**Cost.** `invite` fetches the list of members first.
