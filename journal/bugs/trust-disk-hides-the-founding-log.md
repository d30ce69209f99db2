# After `--trust-disk` on emptied founding logs, the manual's steps do not start the registry
State: fixed
Kind: hang
Found by: an independent tester of joins and first starts

**How it showed.** Every sealer's founding log was emptied before the first start. Each logged `must_catch_up=true` and none led, for which [the manual](../../docs/faults.md#when-the-sealers-do-not-resume) advises `--trust-disk`.
After that flag, [the steps for a lost disk](../../docs/operations.md#a-lost-disk) no longer helped. Each sealer deleted the founding log that it was sent, logged no warning, and waited for the others.

**Cause.** With the flag, `adopt` (`sealer/consensus/reading.go`) forgets the flaw, so `Open` writes a valid `data/raft/log` that has no snapshot.
From then on `read` takes that file in place of `data/log`, and `replace` (`writer.go`) deletes the latter.

**Fix.** `read` takes a whole founding log if the live one is whole, has no snapshot or entry, and knows of no election. The sealer keeps the boots that it recalls,
and is a learner, like one that is back from its first folder. It votes only once its peers' answers show that no log has moved on.

**Test.** `TestALiveLogThatHoldsNothingHidesNoFoundingLog` and `TestOnlyAFoundingLogFillsALiveOneAndOnlyBeforeAnyElection` fail without the fix.
`TestFoundingLogsBesideEmptyOnesDoNotVoteInARegistryThatHasMovedOn` guards its limit. The tester's script showed the bug before the fix, and it and its control pass after.

**Cost.** None.
