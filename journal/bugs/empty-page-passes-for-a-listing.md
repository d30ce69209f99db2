# One empty reply passed for a listing of nothing
State: fixed
Kind: lost data
Found by: a tester (a model)
Test: `TestABucketsFaultsAreRetriedOrNamed`, `TestAListingRepeatsAPageThatIsNone`

**How it showed.** A mock server answered one listing with 200 and no body. An archive with a new disk then deleted a whole run of its backup. A recovery restored 2 of 8 records, and exited with 0.

**Cause.** The library returns no error for an empty body or for other XML, and `List` took a page without `IsTruncated` for the last.

**Fix.** Such a page is a failed request, and is [made again](../failed-requests.md).

**What is left.** A well-formed listing that leaves objects out cannot be told from a true one here. So no deletion may rest on one listing.
