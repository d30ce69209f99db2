# Two archives that were removed at once vouched for each other
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the operator's tools
Test: `TestAnArchiveThatWasRemovedVouchesForNoOther`

**How it showed.** Two of three archives were removed together, while the third had damage that it had yet to find. Both removals passed in 2 runs of 25, and an epoch was lost.

**Cause.** A removal did not say who had vouched. Once the voucher was gone, the ledger took the third archive's ordinary report in its place.

**Fix.** The ledger refuses a removal if another archive has gone since it was asked for.

**Cost.** One number in the ledger of format 5. The second of two such commands must be run again.
