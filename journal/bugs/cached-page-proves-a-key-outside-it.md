# A cached page could be used for a key outside it, which gave a proof that does not verify
State: fixed
Kind: wrong answer
Found by: writing a test for the same guard in the tables of hot shards
Test: `TestAKeptPageProvesNoKeyOutsideItsPage`. [The audit](../audit-of-the-tests.md) says what became of those named below.

A version's fences say which slot has a key, and the commitment covers only the slots' digests. The tables of hot shards compare the key with the
checked page's own fences, and then leave the read to the usual path, which took the same page from its cache without that comparison.

It takes a page list that is wrong in memory, since loads and repairs check every fence. It was not seen outside the test. The usual path now
compares too, and asks the store, which reports the damage. `TestAReadySlotProvesNoKeyOutsideItsPage` fails without either comparison.

A proof from a cached page costs two more comparisons of keys. That was not measured.
