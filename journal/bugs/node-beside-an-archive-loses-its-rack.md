# A node that joined beside an archive did not get its failure domain
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAnArchiveHoldsItsMachineToADomain`

**How it showed.** After `invite HOST --archive --domain rack`, a node that joined on that host got the domain `HOST`. The loss of the rack then stopped roots and writes.

**Cause.** The ledger's list of where the processes are had only nodes and sealers. Joins, sites, a machine's other names and `readdress` all go by that list.

**Fix.** From format 5 on it has the archives too. A host's nodes and sealers come first, since format 4 may have put its archive in another domain.

**Cost.** A rule of the ledger changed, so it applies only once an upgrade is finalized, when no sealer can replay the log by the old one.
