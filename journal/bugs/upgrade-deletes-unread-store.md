# If the old tables could not be read for a moment, the upgrade converted nothing and deleted the store of v0.1.0
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools, after reading the code had suggested it

**How it showed.** Six seconds of EIO on three nodes. Each logged `converted the store shards=0`, and none of 6,000 records was left.

**Cause.** The scan skipped what it could not read, trusting that a peer had it. But all replicas are converted at once, and the old rows
were deleted before anything had been checked.

**Fix.**

- No read is skipped. A failed one ends the conversion, and the next start goes on.
- `upgrade.Check` reads every block before the folder changes its version, so after lasting damage v0.1.0 can still salvage it.
- A shard is read back from the new store before it is listed as done and its old rows go. The newest version is checked whole, with its values.
  So are the pages that differ in the oldest version, and in each that a pin or a repair left standing alone. Checking every version of the window would cost
  up to 150 passes over a busy shard, for rows that come by the same copy and expire within minutes.
- The check is against the page digests of which the sealed commitment is made, since the store holds only sealed history and they are copied as they are. The
  sealers' own figure would need the network, and with it room for both stores. The node still compares with that before it serves.
- A shard that can be read but does not match is what a salvage or an unfinished repair of v0.1.0 leaves. Refusing would keep that node down for ever,
  so it is converted, the node repairs it, and its old rows stay in `data/store.unchecked`.

Going on past lasting damage, and keeping the old files, was rejected: with all three replicas damaged, no program could then have read them.

**Tests.** `TestReadErrorsThatPassCostAConversionNothing`, `TestATableWithABadSectorIsLeftAlone`, `TestOldRowsStayUnlessTheirShardMatchesItsDigests`.
The first case now proves all 6,000 records. With a sector spoilt in a store of 500 MB, the node refused, v0.1.0 salvaged it alone in 3 s, and the conversion then named the two shards that lacked a record.

**Cost.** The old store is read once more at each start until it is gone, and the new one once. A node with damage beyond one bit in a block waits for its operator.
