# A restore of kept history failed on a split that it had caused
State: fixed
Kind: hang
Found by: a tester (a model)

**How it showed.** After writing every record, `restore` said that a shard starts between a key and its versions. So did every later run.

**Cause.** A split key just after a key is moved back to that key. If the shard starts there, it was left as it was under a prefix that is not yet kept, and the split was given up under one that is.

**Fix.** It then moves forward, past the key's versions. A sample's versions count as their keys.

**Test.** `TestH3ASplitLeavesEachKeyItsNextVersion` and `TestNoSampleSeparatesAKeyFromItsVersions`.

**Cost.** A shard does not split at that one place if all its keys begin with its first key and a zero byte.
