# One part of a wide transaction could be sent 2,048 times for the price of one write
State: fixed
Kind: broken promise
Found by: the authors, by reading

**How it showed.** In a unit test, a quota of one write a second took the same part 4,096 times at once. Such a part may have 1 MiB. It is applied only once, but a node has to check and queue each copy.

**Cause.** A transaction's [pass](transactions-pass-the-rate.md) allowed 16 sends for each of its keys, and counted them all together. One key could use those of the other 127, which were never paid for.

**Fix.** A pass counts each key's sends, and a key pays again after 16. Some free sends must stay, or a transaction that is wider than the burst could not be retried.

**Test.** `TestOneSmallPartIsNotSentAgainOnThePassOfAllTheOthers`.

**Cost.** A part that is retried over 16 times pays again sooner. No format changed. Speed was not measured.
