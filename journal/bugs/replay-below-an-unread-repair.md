# Batches that are stored below an unread repair spoil its version when the read comes back
State: fixed
Kind: lost data
Found by: reading the code

It harms one copy, which gives no wrong answer, and which a peer repairs. It was not tried on a whole node, which must still get the skipped batches, and stop part of the way through them.

**How it showed.** In a test of the store. Batch 2 put a key, and batch 3 deleted it. A repair went from batch 1 to 3. A start could not read that step, and committed batch 2.
With the read back, a page of batch 3 did not match its digest. Without that commit it was whole.

**Cause.** A repair stores only how its version differs from the rows that it sees, so it has no deletion of that key. The start goes on in the same life, and cannot know of the later version. No fix was tried.

**Fix.** The store [never writes beside a file that it could not read](../setting-aside.md). The replayed batches and the unread repair are now in different folders.

**Test.** `TestBatchesReplayedBelowAnUnreadRepairDoNotShowInIt`.
