# With seven sealers, all three keepers of a slice could be replaced before any successor had it
State: fixed
Kind: lost data
Found by: an independent tester of membership

**How it showed.** Three `join --no-serve` passed before any of the new sealers had run, and 10 of 64 slices of the opening key were lost.

**Cause.** The guard wanted any majority of the sealers ready. Of five, three others always include a keeper of each slice. Of seven, four need not.

**Fix** (`admin/evidence.go`). A sealer that answers is replaced only while at most one other is not ready. For a silent one a majority still does, or three dead sealers of seven could never be replaced.

**Test.** `TestTheLastRunningCustodianOfASliceIsNotReplaced`. On the real programs the third `join` is refused.

**Cost.** With seven or more sealers, dead ones must be replaced before running ones. A silent one has since come to need [the operator's word](paused-sealer-is-replaced.md).
