# A write that an only archive loses twice costs its shard up to the next full copy
State: open
Kind: lost data
Found by: a developer (a model), while fixing [a wider bug](lost-object-and-index-cost-later-epochs.md)
Test: `TestAWriteThatIsLostTwiceComesBackFromTheNextCopy`

**How it shows.** An only archive loses a volume's index, and the object of one epoch that has left the nodes' window. The shards that this epoch changed are refused from there to the volume's end, and reported as a gap. On real processes, one object that was cut short cost its shard eleven epochs. No answer is wrong, and the newest records are safe.

**Cause.** Objects have only changes, and a proof needs the digest of every page of its shard.

**Why it is open.** One part has no fix. If the lost write was replaced before the next full copy, its value and its page's digest are stored nowhere, and a commitment cannot be inverted. No page of that shard can be proven until that page was next written.

The other part has one, which was not built. A write that was never replaced is in the next copy, and could be carried back. That needs the last change of every key and page in the rest of the volume, which may be weeks of objects, and the bridge is limited to 32 MiB for that reason. The test shows this part.
