# "rack-1" and "Rack-1" were two failure domains, so one rack could hold a quorum
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** One cell of `--machines` had another letter case. `init` said nothing, and 5 of 16 shards had two replicas in that rack. Sites were read in the same way.

**Cause.** Placement compares these names byte for byte.

**Fix.** `init` and `invite` refuse a new domain or site that reads like another, and name both (`placement.CheckSpellings`). Two names read alike if they differ only in case, width, accents, spaces, punctuation, invisible characters, leading zeros, the script of their digits, or Cyrillic and Greek letters that look Latin.
Hosts that are their own domains are not compared with each other. `init` also prints how many domains and sites it found, which shows other slips.

A second tester (a model) found that variation selectors, Hangul fillers and Arabic digits still made two domains. Those now read alike too.

Folding the names would have changed registries that already have both. The sealer that takes the request makes the check, and not the ledger, whose entries must replay alike whatever Unicode tables a release has. So two invitations that are made at the same moment are not compared.

**Tests.** `TestADomainOrSiteHasOneSpelling` and `TestAnInvitationSpellsADomainAndASiteAsTheOthersDo`.

**Cost.** Two domains that are meant to differ must differ by more than that.
