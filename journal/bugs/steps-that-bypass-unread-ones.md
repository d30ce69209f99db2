# A start forgets steps that pass over one which their own start could not read
State: fixed
Kind: lost data
Found by: an independent tester of the store, by reading

**How it showed.** Only in a test of the store. One start committed batches 2, 3 and 6. The next could not read those steps, applied the batches again, and committed 2, 4, 5 and 7.
With all steps back, the store did not have batch 4.

**Cause.** `adopt` took a step's edits only if they built on the step just before it. Step 4 built on 2, and the later ones on 4.

**Fix.** Every step is kept whose base is. Those in between are marked as bypassed, so that reading skips them and pruning keeps the base.

**Test.** `TestStepsThatBypassUnreadOnesAreAllKept`.
