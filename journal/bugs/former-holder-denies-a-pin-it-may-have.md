# A former holder said that it lacked a pin which it had yet to replay or could not read, and was released with the last copy
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In the simulation. A node was replaced, its shard stood still, and the members later lost those epochs with their disks. The former holder was released, and `status` then showed the pin without a copy, if it

- had the pinned batch only in its WAL, and the sealers were slow to tell it that this was sealed; or
- had started without store files that its disk failed to read.

Without a pin it was released a window after the move, while the later epochs at which the shard had stood still were still in the window.

**Cause.** A [release goes by the holder's word](released-holder-had-the-last-pin.md), and `appendGaps` (`node/pins.go`) called every cut missing that the store did not show.
`askMissed` also gave the logged batches up after eight epochs, so that a repair could begin, though a former holder gets none.

**Fix.** A former holder is unsure while a cut may still come out of its WAL, a split or unread files (`mayTurnUp`), while it doubts a copy, and of all epochs after its last step. It goes on asking for missed cuts.
`status` counts only a member's uncertainty as a copy. The cases of a split and of a doubted copy are by reading, and have no test.

**Test.** `TestAFormerHolderStaysWhileItMayHaveAPin`, `TestAFormerHolderStaysWhileItsLastCutIsInTheWindow`.

**Cost.** A former holder stays, and refuses `remove --force`, for up to a window longer if no other node has some epoch of that.
