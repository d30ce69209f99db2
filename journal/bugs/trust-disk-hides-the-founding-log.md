# After `--trust-disk` on emptied founding logs, the manual's steps do not start the registry
State: fixed
Kind: hang
Found by: an independent tester of joins and first starts

**How it showed.** Every sealer's founding log was emptied before the first start. Each logged `must_catch_up=true` and none led, for which [the manual](../../docs/faults.md#when-the-sealers-do-not-resume) advises `--trust-disk`.
After that flag, [the steps for a lost disk](../../docs/operations.md#a-lost-disk) no longer helped. Each sealer deleted the founding log that it was sent, logged no warning, and waited for the others.

**Cause.** With the flag, `adopt` (`sealer/consensus/reading.go`) forgets the flaw, so `Open` writes a valid `data/raft/log` that has no snapshot.
From then on `read` takes that file in place of `data/log`, and `replace` (`writer.go`) deletes the latter.

**An attempt that failed.** `read` took a founding log in place of a live one that held nothing and knew of no election. But sealers that lose their logs in a registry
with roots leave the same files. They then [outvoted the last whole log](founding-logs-outvote-the-last-log.md), for which they had waited before. That is worse, so it was undone.

**Fix.** The flag went with the coming of [keepers](../keepers.md). A sealer writes no log until a group has given it one.

**Test.** `TestAFirstStartOutlastsEmptiedLogsAndAnEarlyStop`.
