# A node that joined beside an archive did not get its failure domain
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAnArchiveHoldsItsMachineToADomain`, `TestAnInvitationKeepsWhatAnArchivesInvitationLentIt`

**How it showed.** After `invite HOST --archive --domain rack`, a node that joined on that host got the domain `HOST`. The loss of the rack then stopped roots and writes.

**Cause.** The ledger's list of where the processes are had only nodes and sealers. Joins, sites, a machine's other names and `readdress` all go by that list.

**Fix.** From format 5 on it has the archives too. A host's nodes and sealers come first, since format 4 may have put its archive in another domain.

In format 4 the ledger must keep the old rule, since bcc03b26 replays the same log. So the sealer that takes the request applies the new one first (`State.Anticipate`). It writes the domain and site into the invitation,
and refuses an invitation that conflicts. For `readdress`, [archives hold only each other](readdress-refuses-a-machine-with-an-archive.md). An invitation from before the archive's can no longer be changed, so its `join` is refused and names the domain.

On real processes, upgraded from bcc03b26 and not finalized, the tester's case had all 8 writes refused without the rack, and now has all 8 sealed.

**Cost.** In format 4, a `join` takes one more entry of the log, and may need a second invitation. A sealer that still runs bcc03b26 answers as that release does.
