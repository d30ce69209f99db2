# A sealer that was put back with its memory can give an epoch two roots
State: limit
Kind: wrong answer
Found by: a model that read the code, and then shown in the simulation

**The limit.** One machine of three that resumes from a snapshot of its memory, and a cut that moves, can still give an epoch two roots. By the quorums, so can one of five, though not one of four.
[The threat model](../../docs/threat-model.md#old-disks-and-copies) states this. What follows closed the cases that a protocol can.

**How it showed.** Sealers were resumed from a snapshot of their running machines, two epochs old. They committed three entries before a keeper answered, and then signed an epoch again.

**Cause.** A keeper compared marks by ballot and index alone, so a higher index overwrote the true mark. Three other places went by the index too:

- A sealer compared only the highest mark with its log. Its own keeper, put back with it, held that one.
- A founder took the highest mark as its base, which after a restart was the false one.
- A follower took its leader's word that an index was kept, before it had the entry, and then applied whatever came in that place.

**What was closed.** A mark has a [trail](../trails.md), and a keeper refuses one whose trail contradicts the mark that it holds. A sealer counts nothing, and founds nothing, while its log lacks any mark of the group.
One that has applied the true entry forgets the marks that contradict it, so roots resume from the true disk with no operator. A word that an entry is kept counts only for that entry's hash.

**What no fix can reach.** Take machines A, B and C. C is cut off while A and B seal. Then A is put back with its memory, its node included, and B is cut off in place of C.
To A and C this is the same as a pause of A and the death of B, which they must outlast. So a keeper that is put back with its sealer counts as a copy that runs on, and the
[limit for copied machines](copied-majority-signs-twice.md) applies: one keeper that remembers must be among those that make the quorum.

**Test.** `TestSealersThatArePutBackAndCommitPastTheTrueMarkSignNothingAgain`.

**Cost.** Format 5: a field in marks, in keepers' answers and in their file. It is one byte while each entry is kept before the next is committed, and at most 2 KB. One round with the keepers
now keeps at most 64 entries. Speed was not measured.
