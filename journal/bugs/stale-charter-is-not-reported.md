# An archive that could not renew the charter reported a sound backup
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAnArchiveThatCannotRenewTheCharterSaysSo`, `TestTheCharterIsSignedWhileOneSealerLiesOrOnlyOneIsInReach`, `TestASealerPassesOnlyAnArchivesRequestForTheCharterOn`

**How it showed.** A firewall let an archive reach one sealer of three. It went on storing epochs and named no trouble, and after 90 epochs `init --from` refused the backup. By reading, one sealer's bad signature did the same.

**Cause.** Every failure to get a charter passed for an outage of the sealers, in which no epoch passes. Signatures were merged unchecked, and one bad one failed the set.

**Fix.** A sealer in reach passes the request on to the others, and each signature is checked by itself. If the charter still gets 60 epochs old, that is a trouble, and the reported epoch stops where a recovery would refuse.
