# Two copies of a recovery's folders both start, and give an epoch two roots
State: fixed
Kind: wrong answer
Found by: the model that wrote the hand-over
Test: `TestRecoveredFoldersStartOnlyOnce`

**How it showed.** For a day after `init --from`, any copy of its folders could found the new root log. So could folders that a second recovery had replaced. Only a sentence in the manual stood against it.

**Cause.** Copies share every key, and the right to a first start is a file that is copied with them.

**Fix.** Each sealer draws a number on its own disk, and [claims its seat in the backup](../ending-the-old-cluster.md#the-first-start) with it. Its right counts only then, and a founding takes most seats. A sealer that finds its log ended there stops for good.

**Cost.** The new sealers must reach the bucket once, and have its credential until then. [Two cases remain](recoveries-that-share-nothing.md).
