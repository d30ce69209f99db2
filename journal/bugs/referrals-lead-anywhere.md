# A node could send clients to private addresses
State: fixed
Kind: security
Found by: reading the fixed bugs

A referral, the shard map or a name in either could lead to any address. Clients now dial a private, loopback or link-local one [only if a seed has that kind](../fronts.md#addresses).

Test: `TestANodeCannotSendAClientToAnAddressOfAnotherKindThanItsSeeds`, `TestAnAddressIsDialledIfItIsPublicOrOfASeedsKind` and `js/test/fronts.test.js`.
