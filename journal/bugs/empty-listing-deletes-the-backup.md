# One empty reply to a listing made an archive delete its backup
State: fixed
Kind: lost data
Found by: a tester (a model)

**How it showed.** An archive started with an empty disk. Its first listing of a run got status 200 and no body, and it deleted every object of that run.

**Cause.** The empty page [passed for a listing](empty-page-passes-for-a-listing.md). A run without objects needed nothing to replace it, and the deletion then made a listing of its own.

**Fix.** Beside the check of each page, a deletion removes only the names that it has judged, and only if a second listing has the same. It needs [later runs that replace them](../survey-and-deletions.md), so even a listing that is well formed and wrong deletes nothing.

**Test.** `TestNoListingThatIsShortHasARunDeleted` and `TestARunThatIsStillGrowingStays`.

**Cost.** A run is listed twice before it is deleted.
