# A misplaced block inside a WAL segment keeps a node from starting
State: open
Kind: broken promise
Found by: an independent tester of the fixes for damaged files

**How it showed.** The second block of a stopped node's WAL was overwritten with the first block of a store file, of `root.0` or of a file in `past`. Every start then failed with
`a record is in another format; run the release that wrote it`. With noise in that block the node caught up, as [the manual](../../docs/faults.md) says of a damaged disk.

**Cause.** Appends start at block boundaries, so `scanner.scan` (`node/wal/replay.go`) finds the block's intact frame in the place of a record. `openLog` (`node/log.go`) takes its first byte for an unknown kind,
or its second for a batch's version. [The earlier fix](misplaced-block-stops-the-start.md) is in `frame.Next`, which the WAL does not use.

**A design, not built.** Take a record for a later format only if its append is whole: another append or the segment's clean end follows it, with nothing broken between. A misplaced block nearly always
ends in a broken frame, and a torn append was never confirmed. Two flipped bits in a segment's version byte stop a node too, and cannot be told from a later format.

**Test.** The tester's script, among the known issues. In the control the block is noise.
