# init ignored failure domains when it placed sealers, so one rack got three of five
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Of nine machines in three racks, the first rack got three sealers. Its restart stopped all roots, and it had every copy of a fifth of the opening key.

**Cause.** `SpreadSealers` counted only sites, and `keyshare.Custodians` only hosts.

**Fix.** Sealers are spread over sites, and within them over domains. Where an operator's own list puts three sealers in one of several domains or sites, all keep the whole key.
Existing registries of that shape fetch the rest at their next start.

**Test.** `TestSealersAreSpreadOverDomains` and `TestNoDomainOrSiteHasAllCopiesOfASlice`. The original case and its control pass.

**Cost.** The whole key on each sealer, in place of three fifths, in such registries. Sealers that are already placed do not move.
